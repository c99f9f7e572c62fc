# Shards of other documents were paired

Found by an independent test of the connectors, run by a model: `harness-lm-eval-shard-sizes-paired`.

**How it showed.** Two lm-eval jobs had different `documents_per_shard`. The candidate scored 0.38 against 0.74, and `compare` called it higher.

**Cause.** A shard was named for its first document alone.

**Fix.** The name of a shard of several documents has its last one and its stride too.

**Test.** `test_shards_split_even_shuffled_documents_and_share_a_name_only_if_they_have_the_same`.
