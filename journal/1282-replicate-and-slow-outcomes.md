# `replicate` favoured the quicker copy in two more ways

**Found by** an independent test of workers, run by a model: `workers3-replicate-biases-later-metric`. [972](972-quick-pairs-agreed-first.md) left the second row open.

| How it showed | Cause | Fix (`scheduler/races.py`) |
|---|---|---|
| A count of tokens was too low, where passes followed their seeds | Rivals were compared on the first metric alone | Any value that differs shows that seeds are ignored |
| An outcome that took over 8 times as long lost its races throughout a job | Its first attempts were stopped before they could differ | While shards are undealt, a first attempt is awaited. After that, a job whose rivals have differed waits twice its longest shard |

**Cost.** A job with a metric that never repeats, such as a time, always waits for first attempts. And a slow or hung worker is awaited longer. Of [740 random jobs](1292-three-fixes-to-the-scheduler-undone.md)
under `replicate:2`, one met its deadline only in 0.7.0, and one only now. Both are in the last row.

| Rollouts | Jobs | Mean score: 0.7.0, now | Time against 0.7.0: mean, worst |
|---|---|---|---|
| Follow their seeds | 238 | 0.513, 0.513 | 1.01, 1.9 |
| Ignore them, and time does not go with the score | 256 | 0.502, 0.501 | 1.02, 2.6 |
| Ignore them, and failures take 12 times as long (truth 0.8) | 246 | 0.907, 0.815 | 1.13, 4.1 |

**Still open,** until a slow outcome has ended, and so in a job of one wave. Two histories: after 8 s, all finished attempts have scored 0 in 1 s, and some first attempts are silent. Their workers are slow or hung, and the copies are right.
Or a pass takes 20 s. Waiting in both would let one hung worker hold every such job, which was [a bug of its own](970-sound-workers-voided-as-hollow.md). An outcome that is silent past the limit on a hang is likewise taken for one.

**Test:** `tests/scheduler/test_races.py`. The open cases are in `tests/known_issues/test_workers.py`.
