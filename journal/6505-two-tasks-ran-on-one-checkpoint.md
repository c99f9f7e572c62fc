# Two tasks ran on one checkpoint

**Found by** an independent test of sweeps, run by a model (`sweep-two-tasks-run-wrong-checkpoint`).

**How it showed.** A worker ran two tasks that shared the guide's `load`. Their jobs were at different checkpoints, and 704 of one job's 800 rollouts ran on the other's.

**Cause.** Memory is a process's, but `Switching` remembered an affinity for each task, and `Loading` one for each decorated function.

**Fix.** A process is given one affinity in its life, and a worker holds one at a time. The next load begins only once every process that held another has exited. Functions that share a `load` call it once. lm-eval's switch in place is gone too, since a server that `load_model` had started survived it.

Each task's leader still chooses by itself, so `worker/turns.py` has the tasks take turns. A grant that conflicts is denied, and the `Hello` then pins that task to what the worker holds.

Other designs, by reading:

- Processes for each task would keep globals apart, but not a GPU or a server's port. Two tasks' servers on one port give the same wrong answer.
- Running conflicting grants in their order would load once for each batch of grants.
- Letting them wait on the worker would keep them from idle workers, and their leader would take the wait for a load's time.
- Offering that task no slots would also stop its jobs that have no affinity, or the same one.

**Tests.** `tests/worker/test_several_tasks.py`, `test_tasks_that_share_a_load_…` in `tests/worker/parts/test_affinities.py`, and the test of turns in `test_switching.py`.
