# Two failures convicted a worker in a small job

**Found by** an independent test of the estimator, run by a model (`numbers3-two-shards-a-worker-named`).

**How it showed.** Of 200 honest jobs of 16 pass/fail tasks on 8 workers, 35 named a worker and dropped its failures.

**Cause.** Where most shards tie, the typical distance is nil, so only the third vote protected a pair of odd reports. With few odd reports among *k*, two meet at one worker in about 3 of *k* jobs.

**Fix.** In such a job the level for a pair is the vote of rank *k*/32, up to the third. Under 32 reports a pair convicts nobody. The script names none in 200, and ten other layouts name in 2.5% at most.

**Cost.** In a tied job of under 96 reports, a broken worker's two reports may be counted. The fence still applies.

**Tests:** `tests/pooling/test_fleets.py`, which also searches for a break of the bound at those sizes.
