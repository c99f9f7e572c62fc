# Queued behind a job that cannot run

This was found by an independent test of the dashboard, run by a model.

**How it showed.** A job that filled every slot was said to be queued behind 400 rollouts that needed a missing `gpu`.

**Cause.** `backlog` counted every older job of the owner, whoever could run it. A job held by its version or by a limit did the same, and a group with unmet needs also doubled the time left.

**Fix.** Only rollouts that could take one of this job's slots are ahead of it.

**Tests.** [Four kinds of stuck job](../tests/scheduler/test_outlook.py).
