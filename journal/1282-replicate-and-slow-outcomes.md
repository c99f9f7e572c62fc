# `replicate` favoured the quicker copy in two more ways

**Found by** an independent test of workers, run by a model: `workers3-replicate-biases-later-metric`. [972](972-quick-pairs-agreed-first.md) left the second row open.

| How it showed | Cause | Fix (`scheduler/races.py`) |
|---|---|---|
| A count of tokens was too low, where passes followed their seeds | Rivals were compared on the first metric alone | Any value that differs shows that seeds are ignored |
| An outcome that took over 8 times as long lost its races throughout a job | Its first attempts were stopped before they could differ | While shards are undealt, a first attempt is awaited. After that, a job whose rivals have differed waits twice its longest shard |

**Cost.** A job with a metric that never repeats, such as a time, always waits for first attempts.

**Still open,** until a slow outcome has ended, and so in a job of one wave. Two histories: after 8 s, all finished attempts have scored 0 in 1 s, and some first attempts are silent. Their workers are slow or hung, and the copies are right.
Or a pass takes 20 s. Waiting in both would let one hung worker hold every such job, which was [a bug of its own](970-sound-workers-voided-as-hollow.md). An outcome that is silent past the limit on a hang is likewise taken for one.

**Test:** `tests/scheduler/test_races.py`. The open cases are in `tests/known_issues/test_workers.py`.
