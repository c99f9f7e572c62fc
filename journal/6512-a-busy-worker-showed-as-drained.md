# A busy worker showed as drained

**Found by** an independent test of the operator's tools, run by a model (`admin-busy-worker-shows-as-drained`).

**How it showed.** A worker of two tasks was drained. Its idle task's row said `drained` at once, which tells an operator that the machine is safe to stop.

**Cause.** Each row came from one task's leader, and nothing joined them.

**Fix.** The list says `draining` in every row of a worker, while any of them has rollouts.

**Test.** `tests/worker/test_several_tasks.py::test_it_is_drained_only_once_no_task_has_a_rollout_there`.
