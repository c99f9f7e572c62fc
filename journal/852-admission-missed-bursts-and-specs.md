# A burst passed the limits on open jobs, and a spec's size did not count

**Script:** `stress-burst-passes-limits`. **Found by** an independent test of overload, run by a model.

**How it showed.** 200 submits at once opened four times `max_open_shards_per_reducer`, and three times `max_open_jobs`. 100 specs of 2 MB held 1 GB.

**Cause.** A job counted only once its spec was decided, and only by its shards. Each replica also admits its own partitions' jobs, unseen by the others.

**Fix.** A replica keeps room for a job from when it admits or accepts it. Until one that it admitted is decided, it keeps as much again for each other
replica. The script now opens 102,000 shards under a limit of 100,000, and 42 jobs under one of 40. Past its first KiB, each 16 bytes of a spec count as a shard.

**Cost.** Near a limit, a burst can get 429 for a job that would have fitted. Each replica can still admit one last job at the same instant.

**Test:** `tests/reducer/test_limits_on_open_jobs.py`.
