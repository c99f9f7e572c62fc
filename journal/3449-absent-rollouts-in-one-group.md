# Absent rollouts hid in one group

**Found.** Script `figures-each-group-absent-rollouts`, from an independent test of the figures, run by a model.

**How it showed.** `--each-group` passed a small suite that lacked 30% of its rows.

**Cause.** Only the whole job had an `absent_effect`.

**Fix.** Each group has its own, and groups that weigh alike pass theirs on to the job.

**Test.** `tests/analysis/test_unlike_sides.py`.
