# Backups replaced slow outcomes

**Found by** an independent test of workers, run by a model: `workers3-hedge-favours-quick-outcome`.

**How it showed.** Rollouts ignored their seeds, and a failure took 15 times as long as a pass. Under `hedge`, jobs of 100 shards on 32 slots gave 0.92 for a true 0.7.

**Cause.** Each slow outcome of the last wave got a backup, and the first record counted. The loser was stopped, so no difference was ever seen.

**The attempt,** which was [undone](1292-three-fixes-to-the-scheduler-undone.md). A worker that has run another shard of the job in ordinary time is not slow. Once √shards / 2 shards have lagged on such workers, and on three of them if there are three, first attempts
outrank their backups, as under `replicate`. That ends when rivals agree beyond chance. A worker that may be slow is awaited only while the job waits for a sound one anyway. Fewer laggards move a
mean of passes by at most the standard error of as many tosses of a coin.

Awaiting every first attempt was rejected unbuilt: that is `none`. Awaiting only sound workers was tried, and left 0.778 on workers of one slot, whose first shards were still replaced.

| 20 jobs of 100 shards, in virtual time | Truth | 0.7.0 | The attempt | Seconds a job: 0.7.0, the attempt |
|---|---|---|---|---|
| 32 workers of one slot | 0.7 | 0.925 | 0.698 | 6.8, 9.5 |
| 2 of 16 slots | 0.7 | 0.904 | 0.698 | 6.9, 9.0 |
| 8 of 4 slots | 0.96 | 0.998 | 0.974 | 2.3, 3.8 |
| 100 of one slot | 0.7 | 0.909 | 0.909 | 4.9, 4.9 |

**Cost.** Such a job waits for its slow outcomes. If that many attempts hang, it waits for [the limit on a hang](1290-slow-outcomes-stopped-as-hung.md), or a quarter of the deadline. Of [599 jobs with hangs and tight deadlines](1280-a-second-try-beside-a-silent-one.md),
two that 0.7.0 finished no longer do. No sound job was lost.

**Still open,** as in 0.7.0. Even the attempt left the last two rows. Two histories: each worker has one shard, and 30 are silent when the others have passed. Those workers are slow or hung, and must not hold the job. Or their shards are failing.
Likewise a few lagging shards are hangs, or a rare slow outcome.

**Test:** the open cases are in `tests/known_issues/test_workers.py`.
