# A redo dropped running draws from the count

An independent test of a record under faults, run by a model, found it (`history-redo-drops-running-from-count`). `rollouts_run` was 90 where 120 had begun.

**Cause.** A void draw was marked as having run only if it had ended.

**Fix.** One that was heard to start is marked too.

**Test.** `test_the_draws_that_a_redone_worker_was_running_count_as_run`.
