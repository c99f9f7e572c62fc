# Estimator 7 counted broken workers that estimator 6 cut

**Found by** an independent test of the estimator, run by a model (`numbers5-small-job-keeps-broken-workers`, and a lead).

**How it showed.** Two of 15 workers scored 0 on both their shards, where the rest passed 99.8%. They were counted with no doubt, and the interval always missed.
And where ten large workers ran 80% of a job, a third as many small broken workers were cut.

**Cause.** [1313](1313-two-failures-convicted-a-worker.md) spared every pair of odd reports, though chance seldom gives two. [1310](1310-a-large-workers-lowest-ids.md) took the level's rank from the sample,
while a large worker still voted for the farthest of all its reports. Neither made those that it spared a doubt.

**Fix.** Two such workers are cut again, if they outnumber the votes as far out. For the levels, a worker votes from its sampled reports. A change can then raise two votes, which the bound allows for.
A worker that only these rules spare is a `workers_counted` doubt.

| 300 jobs: estimator 6, then 7 | Covered | Broken workers named | An honest one is named |
|---|---|---|---|
| 2 of 15 workers broken, 30 shards | 100%, 100% | 2, 2 | 2%, 2% |
| 3 of 30, 60 single rollouts | 94%, 94% | 2.8, 2.8 | 2%, 2% |
| None of 8, 16 single rollouts | 100%, 100% | | 14%, 0.7% |
| 60 of 600 small workers, beside ten large ones | 93%, 92% | 8.6, 8.5 | 1%, 1% |
| None of 200, beside ten large ones, skewed scores | 97%, 97% | | 13%, 0% |
| 60 of 600, beside a broken one that ran 60% | 99%, 99% | 20, 10 | 14%, 0.7% |

**Cost.** A spared worker still moves the estimate. In the last row it is off by 0.043, from 0.017.

**Tests:** `tests/pooling/test_fleets.py`.
