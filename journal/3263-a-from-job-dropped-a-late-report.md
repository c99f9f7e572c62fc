# A `from_job` dropped a late report

Found by an independent test of the replicas, run by a model: `replicas-from-job-drops-late-report`.

**How it showed.** All of a shard's rollouts came with no score. Its late whole report was said to be kept, and a `from_job` left it out.

**Cause.** `_without_spent` dropped the late rows of each shard whose cells were all filled, though such a shard is missing from the result.

**Fix.** A shard is spent only if it also had a score.

**Test.** `tests/promises/test_nothing_dropped.py`.
