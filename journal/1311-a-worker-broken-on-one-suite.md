# A worker that was broken on one suite went unseen

**Found by** an independent test of the estimator, run by a model (`numbers3-worker-broken-on-one-suite`).

**How it showed.** One of five workers failed all its tasks in one of ten suites. That suite's interval missed in 13 of 20 jobs, with no doubt.

**Cause.** Every test totalled a worker over the whole job.

**Fix.** Two tests now look at a worker's part of a group: the one for stuck workers, and its sum against a random draw from the group, with Bernstein's allowance for a long tail.
What they find is a `workers_counted` doubt, and its shards are `undecided`. It is not cut or named, so the estimate and its bound stay as they were. The script now misses in 1 of 20.

| Over 200 jobs | The suite is covered | The job has a doubt |
|---|---|---|
| One of 5 workers scores 0 for 0.8, on 200 pass/fail tasks | 99% | 100% |
| One of 12, on 100 tasks | 95% | 82% |
| One of 8 scores 0.4 for 0.8, on 200 tasks | 84% | 49% |
| One of 3 scores 0.4 for 0.7, on 100 tasks of 4 rollouts | 74% | 73% |
| Four honest layouts | 97 to 100% | 1% |

**Left open.** A partial fault, as in rows 3 and 4, is often within what chance gives to one of a job's many such parts. See [1543](1543-two-narrow-intervals-of-groups.md).

**Tests:** `tests/pooling/test_fleets.py`.
