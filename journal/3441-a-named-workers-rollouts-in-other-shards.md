# A named worker's rollouts stayed in every reading

**Found.** Script `listed-K4-short-job-interval-misses`, from an independent test of the listed bugs, run by a model.

**How it showed.** Under `replicate:2`, a short job named a worker that scored 0, and gave 0 to 0.44 for a true 0.5.

**Cause.** A worker that is named for its own reports lost only those in the readings. Its rollouts in shards that are charged to others stayed.

**Fix.** Every metric gets a reading with no rollout of any worker that is named for its scores. That also drops a shard whose only scores are a cut worker's.

**Test.** `tests/pooling/test_replaced_workers.py`.
