# More steps took a whole job at once

**Found by** a model, which ran the manual's limits with a sampler of the event loop. The figures are processor time, on a loaded machine.

| Step | Took | Fix |
|---|---|---|
| A `from_job` with a million workers' names learnt them all as it opened, on every replica at once | 0.56 s | It learns them with each slice. Names are not pruned meanwhile |
| A replica that had missed a job's seal, as after a restart, copied its table when it heard the result | 1.4 s with a million names, and 0.5 s with 16 metrics | It tries once in slices, whether the result comes in a message, from a donor or from its own archive |
| A restarted replica read the results of 3,000 jobs with 64 KiB of labels | 0.27 s | It pauses after each 256 KiB |
| A job of 1,000,000 shards with a goal and 1,000 groups shuffled its shards as it opened, on every replica at once | 0.4 to 0.56 s | Past 50,000 shards, a thread does that before the first look |

**Left.** If a report reaches the unsealed table during that one try, the copy is made in one step. Pruning a million names takes 0.3 s, once each time that they double.
The scheduler of a job with a `task` still shuffles on the loop.

**Tests:** `tests/reducer/test_many_names.py`, `test_sealing_a_large_job.py` and `test_no_long_stalls.py`. The pause has none of its own.

**A result with 500,000 ranges** was decoded on the loop to explain a shard, twice, and for a `from_job`. That took up to 0.69 s. A result over 1 MiB is now decoded once, in a process, so those calls take longer.
Sending, logging and outlining such a result still take one step each, of up to 0.2 s. The test is in `test_sealing_a_large_job.py`.

**10,000 waits on one job** were all answered in one step of 0.70 s. They are now woken 500 at a time. The test is in `test_many_open_jobs.py`.
