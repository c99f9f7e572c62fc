# What real workers showed under load

Four tests of real workers failed on a busy machine. Running many copies against one cluster showed five faults.

| Seen | Cause | Change |
|---|---|---|
| A hung shard function was not stopped, in 3 of 12 runs | Each new session reset the time of a draw's grant, from which a hang between rollouts is timed | A matched draw keeps that time |
| One hang was listed as two time-outs, in 1 of 12 | The run's next draw was timed out before the worker had denied it | A time-out restarts the run's wait |
| An instant worker won 35 of 40 shards, in 1 of 9 | A review came between the others' first scores and the sweep that times them, so they seemed instant too | Only timed scores vouch |
| A job waited over 90 s for a check, in 1 of 9 | With honoured seeds every replay ties, and a tie clears nobody | 32 matched sets, and no other, clear a suspect. Batches whose scores do not vary are not counted |
| A draw that had run for seconds was listed at the least age | A generator's draw started only at its first seed, and one that ignores its seeds reads none | Until the function has scored in step, its first draw starts `ALONG` with the call, and again at its seed |

A plain start at the call would have been simpler. It was not tried, since a long set-up would then enter the lengths by which workers are judged slow or hasty.

The test of a resumed, killed run took rollouts to start in order, which they no longer do. It now holds up the fourth to start, and waits until that has been heard to run.
