# A difference in given-up shards excuses that many scores

**Problem.** The only worker that could run a job's hard shards was convicted for their low scores, if a quarter of the shards also failed everywhere ([1560](1560-blocks-without-failures-went-first.md)).
A worker was excused only once its losses were *proved* uneven, and among many even losses that proof came later than the conviction.

**Fix.** If a worker has kept a share f more of its shards than the others, then f of its reports may be of a kind that they cannot run. A bet on it gives back the most that so many
reports could win, which is log(1 + f (e_max - 1)) for each report. With no shard given up, nothing changes.

These are blocks of 32 shards on 8 workers, fed straight into the test. The median number of shards until a conviction is in brackets.

| f | The able worker, of 600 jobs | A worker that passes 20% for 50%, one rollout a shard, a tenth bad, of 100 | The same with 20 rollouts, a fifth bad, of 100 |
|---|---|---|---|
| 0, as before | 50 | 97 (128) | 100 (20) |
| **The observed difference** | 0 | 96 (148) | 100 (32) |
| That, and one standard deviation | 0 | 89 (160) | 100 (44) |
| That, and three | 0 | 72 (170) | 100 (52) |

We had guessed that an upper confidence bound was needed, and built the last row first. It failed an older test of a weak worker. The observed difference is too low about half the time, but a
conviction needs a drift over hundreds of shards.
