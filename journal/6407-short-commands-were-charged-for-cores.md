# Short commands were charged for their waits for a core

**Found by** an independent test of the runner, run by a model: `runner-short-commands-charged-for-cores`.

**How it showed.** Sixteen rollouts shared two cores. Each needed 2 s in 40 commands, under a limit of 10 s, and most got `score_on_timeout`.

**Cause.** The worker reads Linux's figures 16 times within a limit, and a command that came and went in between left none.

**Fix.** A command that began since the last sample stands for all of that time. That alone was not enough, since Linux adds a wait to its figures only once the wait is over.
So a command that is ready to run, and has never slept, has waited for all of its life that it was not on a core.

A rollout ran commands beside eight busy loops on one core, under a limit of 4 s. These are the seconds after which it was stopped, in one run each. 16 is the most that the worker allows.

| Each command computes for about | Before | Scaled to the gap | And with unfinished waits |
|---|---|---|---|
| 1 ms | 5.9 | 6.0 | 8.2 |
| 3 ms | 4.6 | 5.1 | 13.3 |
| 11 ms | 4.5 | 6.5 | 16.1 |

So commands of a few milliseconds are still charged for a part of their wait. Linux gives a process's start only to 10 ms.

**Test:** `tests/worker/parts/test_waits.py`.
