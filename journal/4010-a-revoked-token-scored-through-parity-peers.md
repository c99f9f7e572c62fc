# A revoked token's worker scored through its parity peers

**Found** by an independent test of the promises, run by a model (`record-revoked-worker-scores-through-mates`).

**How it showed.** A worker lost its link to the nodes, and its token was revoked. Rollouts that it began over 10 s later still counted.

**Cause.** A piece is checked by its ticket, and by the token of the peer that passes it on. Nothing checked the token under which the attempt was dealt.

**Fix.** The service stamps each worker's calls with an id of its token, and checkpoints keep that. A host drops the pieces of an attempt whose token it no longer knows, or that it does not know itself. Workers repeat their pieces, so a new host gets them once it has read the job. An attempt that was dealt through a node of 0.14 has no id, and is not checked.

**Test.** `tests/scheduler/test_revoked_tokens.py`.
