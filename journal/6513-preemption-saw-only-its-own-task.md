# Preemption saw only its own task

**Found by** an independent test of sweeps, run by a model (`sweep-preempts-ignores-other-task`).

**How it showed.** Workers of two tasks were full of one task's long rollouts. The same team's urgent job of the other task stopped none, and missed its deadline.

**Cause.** Each task has a leader of its own, which looks for victims only among its own draws.

**Fix.** Only the worker sees both, so it stops the victims (`worker/preempting.py`). A brief now has its job's owner and priority, an order tells of a changed priority, and a grant says whether it may preempt. The rule is the leader's: the youngest go, and are lost as `preempted` with their ages. A higher priority also ends another task's turn with its affinity.

A first version made a grant urgent only if it had a victim when it came. One that came while its own job had all the slots was then passed, and waited for ever. So on a worker of several tasks such a grant always starts first.

An order of a changed priority can be lost with a session. That worker then goes by the old one while it holds the job's draws.

**Tests.** `tests/worker/parts/test_preempting.py`, and the last two of `tests/worker/test_several_tasks.py`.
