# A last try waited for a busy worker

An independent test of the leader, run by a model, found it (`leader-last-try-waits-for-busy-worker`). A job ended `incomplete` beside three idle workers.

**Cause.** A rollout's last try is left to workers that have scored in its job, so that a broken one does not use it up. That asked only whether such a worker had slots, and not whether one was free.

**Fix.** It waits for a full one for a thirtieth of the deadline, and a minute at most.

**Test.** `test_a_last_try_does_not_wait_for_the_one_busy_worker_that_has_scored`.
