# With a full log, a rollout that raised scored as a time-out

**Found** by an independent test of workers and clients, run by a model: `fleet-full-log-scores-errors-zero`. A true 1 was given as 0.67, with nothing redrawn.

**Cause.** Printing the traceback raised before the attempt's outcome was sent. The worker took the rollout to be running until its limit.

**Fix.** An error of the log is ignored. An error whose own `__str__` raises did the same, and is now described without it.

**Test.** `tests/worker/test_outside_rollouts.py`.
