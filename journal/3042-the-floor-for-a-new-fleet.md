# The floor for a new fleet that runs all at once

**Problem.** With all 40,000 rollouts at once on a new fleet, of which 1% is 20 times slow, the stretch is 1.35 against a limit of 1.1. [2831](2831-where-a-jobs-time-goes.md) argued that no scheduler could take under 26 s, or 1.2.

**That argument was wrong in its figure.** It added 4.5 s to our own fault-free 21.4 s, of which 4.9 s is overhead that 402 reruns need not pay again.

Draws take 4.5 to 5.5 s, or 13.5 to 16.5 s. Nothing tells a slow worker from a sound one before 4.5 s, and blind copies of 5% of the job would cover only 5% of its draws.
The longest of 402 reruns takes about 16.5 s. So the floor is 21 s, where a perfect fault-free run takes 16.5: a stretch of **1.27**. A scheduler could show less only by being slow with no fault.

| Mean rollout | With slow workers | With none | Stretch | The floor |
|---|---|---|---|---|
| 10 s (`--shard-s 200`, with a trace of sweeps) | 29.7 s | 21.1 s | 1.41 | 21 s |
| 30 s (`--shard-s 600`) | 73.0 s | 54.9 s | 1.33 | 63 s |

These are single runs on four cores, with 1.0% extra rollouts. Their biases were +0.10 and -0.23, where a run's noise is 0.14.

In the first, the last draws started after 3.5 s, so their copies could have started at about 9 s. They started at 11 and 12.5 s. Quiet draws' ages reach the host late, and a sweep of 40,000 comes every 2 s.

| Option | Against it |
|---|---|
| Sweep and vouch more often | It would gain perhaps 2 s, however long rollouts are, and cost CPU on a host that is short of it |
| Take a quiet draw to be running until now | While 20,000 scores queue, sound workers would look late and use up the copies |
| Close without the slow workers' draws | A quarter of a standard error is 25 draws, and they hold 402 |
| **Leave it, as a limit** | Chosen. None of these was built, and none reaches 1.1 |
