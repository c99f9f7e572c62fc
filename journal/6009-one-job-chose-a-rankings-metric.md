# One job chose a ranking's metric

An independent test of the dashboard, run by a model in a browser, found it. It has no script. One job that listed `cost` first made the table "cost, highest first". One that called its metric `resolved` made every table vanish.

**Cause.** The metric was the first shared one of the job whose id sorts first.

**Fix.** It is the one that most jobs put first, and a tie has no leader. In a sweep, a job without it is named and left out, and the lead stays unproven.

**Tests.** `test_the_metric_that_most_jobs_put_first_leads` and the next in `tests/analysis/test_false_leaders.py`.
