# The only worker that failed the hard shards was convicted

**Found by** a model's measurement of [1298](1298-bad-shards-shielded-a-broken-worker.md).

**How it showed.** A fifth of the shards were hard, and raised on one worker of eight. It was convicted for its scores on the rest, which were right.

**Cause.** A block with a shard that was given up completed only at the job's end, and one with a retry some seconds late. So the blocks in which that worker had drawn no hard shard were all scored first.
For the same reason, bad shards put off the conviction of a broken worker.

**Fix** (`scheduler/blocks.py`). A shard that is given up leaves its block at once. A block that awaits a retry holds back its job's later blocks, for 10 s at most.

These are jobs on 8 workers, in virtual time, with the fix of [1492](1492-old-losses-convict-an-able-worker.md) too.

| Jobs with a conviction, of 20 | 0.8.0 | Now |
|---|---|---|
| Wrongly, where one worker can run the hard 35%, after a job that gave up 4,000 shards | 9 | 0 |
| Wrongly, where one worker can run the hard 15%, and another quarter of the shards fail everywhere | 1 | 1 |
| Wrongly, in each of 11 other mixes of hard shards and able workers | 0 | 0 |
| Of a worker that passes 20% for the others' 50%, where no shard is bad | 20 | 20 |
| The same, where 5% of the shards fail everywhere | 18 | 20 |
| The same, where 20% do | 6 | 17 |

With shards of 3 ms and three attempts, the worker that failed the hard fifth was convicted in 9 of 10 jobs without the holding back, and in none with it.

**Cost.** A failed shard can put off a conviction by 10 s.

**Still open.** The second row: among so many even losses, the uneven ones show more slowly than the scores do.

**Test:** `tests/scheduler/test_own_scores.py`. The open case is in `tests/known_issues/test_workers.py`.
