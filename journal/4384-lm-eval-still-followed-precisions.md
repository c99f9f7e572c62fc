# lm-eval still weighed documents by their shard's spread

**Found** by a model, and left open in [4256](4256-lm-eval-weighed-documents-by-their-spread.md) for uneven shards. An independent test of the connectors, run by a model, found it for a graded metric that is named `acc` (`clients-lm-eval-graded-acc-weighs-by-precision`).

**How it showed.** The estimate was about 2 standard errors from the harness's figure.

**Cause.** The connector could only avoid precision weights by weighing shards alike. And it took a metric's name for proof that its scores are passes.

**Fix.** A job with only `max_rollouts_per_shard` never moves toward precision weights. Its shards hold different questions, whose spread is no noise. The connector weighs shards alike only if they have one size, and trusts a name only if the task has no `process_results`. Both ways give the harness's own figure.

**Cost.** Such a job no longer gains from shards that truly differ in noise. Its interval was always that of the mean by *n*.

**An older test.** `test_graded_documents_weigh_alike_whatever_their_shards_spread` now pools with the spec's sizes too, and asks for the exact mean.

**Test.** That one, and `tests/pooling/test_uneven_shards.py`.
