# One crash ended a worker whose rollouts wrote over a module

**Found by** an independent test of workers, run by a model (`worker-written-stub-ends-worker`).

**How it showed.** Rollouts wrote `solution.py` over a stub and imported it. After one crash, each new process was refused as other code.

**Cause.** Each process asked the list of outputs which files count, and that list had grown since the first.

**Fix.** A later process takes the first one's word, which comes with the sources.

**Test.** `test_a_new_process_is_taken_after_rollouts_have_written_a_module`.
