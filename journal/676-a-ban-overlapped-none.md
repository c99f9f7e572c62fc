# A ban made a `none` job run a shard twice at once

**Found by** an independent test of workers, run by a model: `workers-ban-overlaps-none`.

**How it showed.** The rerun began before the banned worker had heard.

**Cause.** A stopped attempt was released at once. A second SIGTERM also handed shards back before they had stopped.

**Fix.** Under `none`, a stopped attempt's shard waits 5 s. A worker hands a shard back after its slot has stopped.

**Test:** `tests/scheduler/test_own_scores.py` and `tests/worker/test_agent.py`.
