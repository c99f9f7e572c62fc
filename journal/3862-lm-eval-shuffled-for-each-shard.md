# lm-eval shuffled its documents for each shard

Read by an independent test of the connectors, run by a model, as a lead on the harness's global seeds. It has no script.

**How it showed.** With a task whose `process_docs` shuffles, three shards of twelve documents asked some twice and others never.

**Cause.** The harness processes a task's documents whenever it reads them, and its command line seeds the global generators first. A worker did not.

**Fix.** A worker loads its tasks under the harness's seeds, and keeps those documents. We did not seed each shard too, since all would then draw the same numbers.

**Test.** `test_shards_split_even_shuffled_documents_and_pair_only_with_the_same`.
