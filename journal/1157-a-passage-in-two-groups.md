# One passage in two groups dropped their equal weights

Found by an independent test of files, run by a model: `files2-inspect-clusters-drop-equal-groups`.

**How it showed.** Inspect's headline was 0.514, and both `pool` and the live job gave the mean of samples, 0.15.

**Cause.** A shard has one group, so a cluster in two turned the groups off.

**Fix.** Such a cluster is a shard in each group. That hides that its samples go together, so past a tenth of the rollouts the task is refused, unless its groups are of one size.

**Tests.** `test_groups_weigh_alike_though_a_passage_is_in_two` and the test after it, in `tests/formats/test_same_run.py`.
