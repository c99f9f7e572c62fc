# A timed-out rollout's forked processes ran on

**Found by** an independent test of the runner, run by a model (`runner-timed-out-child-process-runs-on`).

**How it showed.** Ten rollouts timed out while they waited for a `multiprocessing.Process`, and all ten processes ran on.

**Cause.** Only `subprocess.Popen` made a command of its rollout.

**Fix.** `multiprocessing.Process.start` does too, under the same rule: it is killed with its descendants unless the team's code still holds it, as a shared pool does. Replacing the task's process instead would cost a load for each time-out. A bare `os.fork` ends only with the task's process.

**Test.** `tests/worker/parts/test_stopping.py::test_a_forked_process_ends_with_its_rollout_but_a_shared_pool_does_not`.
