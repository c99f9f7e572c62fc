# An upgrade voided a good token

Found by an independent test of the fix of entry 3267, run by a model: `again-calls-upgrade-voids-later-token`.

**How it showed.** A job token that 0.12 had made after its worker's redo was refused by upgraded nodes.

**Cause.** An id with no generation was taken for generation 0.

**Fix.** No redo ends such a token. Ids have a generation, even 0, once every node is upgraded.

**Test.** `tests/security/test_job_tokens.py`.
