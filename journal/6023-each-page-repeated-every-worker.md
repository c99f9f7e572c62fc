# Each page of a closed job repeated every worker

An independent test of single rollouts in columns, run by a model, found it (`columns-closed-export-memory-is-quadratic`). Reading 800,000 rollouts from as many sandboxes took 6.4 GB.

**Cause.** A slice of a closed job's draws keeps the whole job's workers, and each page listed them all.

**Fix.** A page lists only the workers of its own rows.

**Test.** The first of `tests/protocol/test_many_runners.py`.
