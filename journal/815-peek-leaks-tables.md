# Reading running jobs made a reducer grow by gigabytes

**Script:** `review-peek-leaks-tables`. **Found by** an independent test of the code, by reading it, run by a model.

**How it showed.** `peek` in a loop took a reducer from 133 MB to 1.4 GB and more.

**Cause.** To merge two replicas' answers, `merged` made a whole `Tables`, with 276 MB of mappings. It was in a reference cycle, and the collector seldom runs.

**Fix.** It merges plain arrays of the answers' own size, with the tables' rule for rivals. Every read that merges goes through it.

**Test:** `tests/protocol/test_merging.py`.
