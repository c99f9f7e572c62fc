# `verify` rejected a result that 0.12 had closed with unfinished shards

**Found** by an independent test of the scheduler under faults, run by a model (`again-draws-old-result-fails-verify`).

**How it showed.** After the upgrade, the job served other counted reports.

**Cause.** Its rollouts were folded by the rule of 0.13.

**Fix.** A closed job is folded by the rule of the release that closed it. The estimator's version shows which that was. A result with no estimate has none, so its counts decide: under the later rule, scored and unscored rollouts fill every counted shard.

**Test.** `tests/protocol/test_unfinished_shards.py`. It replaces an expected failure that asked this release to close a job by the old rule.
