# A large spec was never resumed

Found by an independent test of the operator's tools, run by a model: `runbook-resume-refuses-large-spec`.

**How it showed.** `resume` always refused a job whose spec was near 64 KiB.

**Cause.** It added `from_job`, the seed and later labels, and checked the limit again.

**Fix.** A spec that was accepted once is not measured again.

**Test.** `tests/backup/test_large_specs.py`.
