# A look waited for one long or lost shard

**Found by** [a model's runs on a cluster](403-every-case-on-a-cluster.md): K32 of the list of 0.5.1's faults.

**How it showed.** Forty slots idled while one shard ran. Under `wanted()`, two shards that never reported left a job incomplete with 98 of 2,000.

**Cause.** Only a failure let dealing pass a look that seemed to meet the goal.

**Fix** (`stopping/waiting.py`). A look's last two shards, or 2%, count as lost for dealing once they have taken three times as long as any other. The scheduler
goes by its attempts, and `wanted` by [the time of the last report](1562-wanted-mixed-two-clocks.md). The looks, and so the verdicts, are as they were. Passing every shard that is over a few
typical times was not built: where failures are slow, each look has many of those, and the job would run whole.

**Cost.** Half as many rollouts again for each look that is passed. With a `min_coverage` of 1 no look can do without the shard, so the job runs whole, which
gains time only if the look then misses its goal.

**Still open, for `wanted()`.**

- Once every shard has been handed out, one with no report and no failure holds the loop until the deadline. Two histories: its worker died, or it is long. Ending the
  loop would have the caller close the job without it, and listing it again breaks the promise that each shard comes once.
- A new loop hands out failed shards, and ends without waiting for them. Two histories: the retry is running, or it has failed as before, which changes nothing that is
  stored. After a `redo` the old failure is dropped, so that loop does wait.

Both were [tried later](1572-three-attempts-that-failed.md).

**Test:** `tests/scheduler/test_stopping.py` and `tests/stopping/test_wanted.py`.
