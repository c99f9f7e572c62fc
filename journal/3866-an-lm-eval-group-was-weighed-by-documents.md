# An lm-eval group was weighed by its documents

Found by an independent test of the manual, run by a model, which read it. It has no script.

**How it showed.** A group with `weight_by_size: false` gave one estimate from its files, and another on workers.

**Cause.** `ShardFunction.spec` never read the group's way to average its tasks.

**Fix.** It sets `equal_groups` if the group weighs its tasks alike in the job's first metric.

**Test.** `test_shards_split_even_shuffled_documents_and_pair_only_with_the_same`.
