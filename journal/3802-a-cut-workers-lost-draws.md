# Cutting a worker in a wave biased the estimate

**Found** by a model, while fixing [3440](3440-a-wave-cut-sound-workers.md).

**How it showed.** A broken worker that a wave also took was cut, and the estimate was 0.04 too low. If it ran stand-ins instead, the estimate was 0.05 too high.

**Cause.** The cut took its finished draws, which were the quick ones, and left its lost draws in the correction for age. And a stand-in that was cut took another worker's lost draw with it.

**Fix.** A cut worker's lost draws lose their ages, and a sound worker's stay censored whoever ran the stand-in. The bias is 0.006 at most, in 28 kinds of wave with 8 jobs each.

**What remains.** In the other four kinds, a team's own scheduler mixed workers in each shard, and did not say who lost which draw. The same reports come if the cut worker lost a third of them, or none. The estimate assumes none, and is up to 0.05 off. Its interval missed in 7 jobs of 8, and now holds both readings.

**Test.** `tests/pooling/test_replaced_workers.py`, and `tests/known_issues/test_verdicts.py` for what remains.
