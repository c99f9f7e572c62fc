# Shards of other documents were paired

Found by an independent test of the connectors, run by a model: `harness-lm-eval-shard-sizes-paired`.

**How it showed.** Two lm-eval jobs had different `documents_per_shard`. The candidate scored 0.38 against 0.74, and `compare` called it higher.

**Cause.** A shard was named for its first document alone.

**Fix.** A comparison adds the size and the stride to the name of a shard of several documents, which it finds from the job's `params`. So it holds for older jobs too.

**What failed.** Renaming the shards. An independent test then found that `compare` and `from_job` refused a baseline of 0.13 (`again-tasks-old-shard-names-refused`).

**Test.** `test_shards_split_even_shuffled_documents_and_pair_only_with_the_same`.
