# Shards of typical length were stopped as hung

**Found by** an independent test of workers, run by a model: `workers-typical-shards-stopped-as-hung`.

**How it showed.** Five of six shards of 22 to 25 s were stopped under a deadline of 60 s, and the job was incomplete.

**Cause.** A quarter of the deadline capped the limit of 20 typical shard times.

**Fix.** The cap is gone. While most workers have no score, the limit is at least 20 times the slowest known time. So a real hang among long shards is
left to `hedge`.

**Test:** `tests/scheduler/test_own_scores.py`.

This fix left [a hang among long shards](960-a-hang-among-long-shards.md) unstopped, which is fixed since.
