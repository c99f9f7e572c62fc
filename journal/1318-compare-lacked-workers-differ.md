# A comparison lacked its job's `workers_differ`

**Found by** an independent test of the estimator, run by a model (`numbers5-compare-lacks-workers-differ`).

**How it showed.** One model ran twice, and in B a tenth of 300 workers kept 60% of their passes. B's own interval held the truth, and `compare` called B lower in 8 of 20.

**Cause.** That doubt is a margin and not a set of shards, so a job's side did not carry it. The pairs were tested afresh, with twice the noise.

**Fix.** A side, and so a baseline, says among which shards its workers differ. The pairs then take the job's room, by the same code. They do not if they show under half of it,
or if the other job's scores differ alike, since then the tasks explain it. The job's test also counted each report's product with itself as noise, which hid small workers. It no longer does.

| 300 comparisons: shards, workers, broken ones | Covered by 0.7.0 | Now |
|---|---|---|
| 1,000, 300, 30 keep 60% | 62% | 100% |
| 1,000, 300, 30 keep 43%, 10 rollouts | 44% | 95% |
| 1,000, 300, 15 keep 30% | 89% | 97% |
| 200, 60, 6 keep 43% | 88% | 93% |

**Cost.** In eight honest layouts, six with tasks that differ by worker, a comparison was 1.00 to 1.05 times as wide. With all of estimator 7, 5 of calibration's 4,568 cells are worse than in 0.7.0: 12 to 19% wider.

**Left open.** A goal's early look has about one report from each of many workers, so it cannot tell shifted workers from a changed model. With a tenth of them shifted in the new job, 26 to 73% of goals
still end with an interval that misses, from 59 to 82%. With them in the baseline it is 10%, from 64%. See [1540](1540-a-look-took-shifted-workers-for-a-change.md).

**Tests:** `tests/pooling/test_paired_readings.py`.
