# A long lost attempt froze reducers

**Found** by an independent test of the guards and limits, run by a model (`guards-lost-parity-worker-freezes-reducers`).

**How it showed.** A `parity` worker died early in a shard of 20,000 rollouts. Two reducers stood still for a minute.

**Cause.** Each rerun sorted and searched all of its shard's losses.

**Fix.** Losses are indexed by rollout. The script's job then ended in 7 s.

**Test.** `tests/scheduler/test_bad_news.py`.
