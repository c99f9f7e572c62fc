# The dashboard guessed which label names the benchmark

Scripts: again-spool-rank-splits-by-incidental-label and again-spool-rank-still-crosses-benchmarks, with `suite` for `benchmark`. Found by an independent test of the dashboard, run by a model.

A poor model had a "real" lead, by an easier benchmark or in a column that a label for the day had cut off.

**Cause.** The page inferred the benchmark's label from how labels vary. That cannot work: two models with different `suite` labels look just like two with different `checkpoint` labels.

**Fix.** With no `benchmark` label and no choice of columns, only jobs with equal labels meet. A column names a leader only if it has every row, and jobs of one size. The form no longer submits a guess as the reader's choice.

**Test.** `test_no_leader_is_named_until_the_benchmarks_label_is_known`, in Chromium.
