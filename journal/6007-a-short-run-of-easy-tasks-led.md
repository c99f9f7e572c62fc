# A short run of easy tasks led

An independent test of the dashboard, run by a model in a browser, found it. It has no script. A worse model that ran only the first 20 of 100 tasks was "best", under a warning that the estimates did not compare.

**Cause.** Unlike numbers of tasks gave only that warning, unless nobody had said which jobs belong together.

**Fix.** A table has no leader if its jobs planned different numbers of tasks, or tasks of different names. The tests of pairs still stand.
The cost is that a file which lacks even one task leaves its table with no leader. A test in `test_rank.py` had expected one for 58 tasks against 60.

**Tests.** `test_a_short_run_of_easy_tasks_does_not_lead` and the next in `tests/analysis/test_false_leaders.py`.
