# lm-eval weighed documents by their shard's spread

Found by an independent test of the connectors, run by a model: `clients-lm-eval-weighs-by-precision`.

**How it showed.** With four documents a shard and a skewed, graded metric, a job gave 1.29 where the harness gave 2.43. That is 1.8 standard errors, and the interval held.

**Cause.** The connector left `weighting` at `auto`. A shard with a large score has a low precision, and mild skew under uneven noise looks like chance to the estimator.

**Fix.** For graded metrics the connector weighs shards alike, if that moves at most 1% of the weight between documents. With shards of one size the figure is then the harness's own.

**Left.** A group of many small tasks has shards too uneven for that. It needs a weighting by rollouts alone, which is a new value that earlier SDKs could not read.

**Test.** `test_graded_documents_weigh_alike_whatever_their_shards_spread`.
