# A job that was cut short looked whole

An independent test of the dashboard, run by a model in a browser, found it. It has no script. A job with a goal that its budget ended after 338 of 2,000 shards "ran all" of them. In a ranking, any job showed its planned tasks.

**Cause.** `stop.shards` is the size of the last look, and that reads every shard, with or without a report.

**Fix.** The commands and the page show `result.shards_at_stop`, and a ranking shows "338 of 2,000". The field keeps its meaning, since `compare` and `verify` of 0.16 repeat the look by it. So stored results read rightly too.

**Tests.** `test_a_job_that_was_cut_short_says_how_far_it_got` in `tests/analysis/test_false_leaders.py`, and one in a browser.
