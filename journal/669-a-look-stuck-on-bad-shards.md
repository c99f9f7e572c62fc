# A look with a few slowly failing shards never ended

**Found by** an independent test of workers, run by a model: `workers-goal-stuck-on-bad-shards`.

**How it showed.** The job retried six shards until its deadline, with 250 never dealt.

**Cause.** The failures passed for an outage, which only a success ends, and the look had no new shard.

**Fix.** An outage is probed with a shard from past the look, one for each wait. Letting the failures count instead would give up sound shards in a
real outage.

**Test:** `tests/scheduler/test_no_stalls.py`.
