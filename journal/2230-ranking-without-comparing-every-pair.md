# Ranking without comparing every pair

**Problem.** Eight equal checkpoints on five suites gave a false finding in 9 of 10 sweeps that were compared by hand. A ranking must correct for its
number of tests, agree with `compare`, and take under 2 s for 50 jobs of 2,000 tasks. But `compare` takes 6 ms a pair, or 10 with groups, and there are 1,225.

**From an interval to a test.** `compare` gives a 95% interval that holds many readings, and no p-value. We split it into Student's margin and a room for
doubts, and scale only the margin. Scaling all of it would double the room for missing shards, which is already a worst case. The gate and the groups' findings
use the same split. One Holm family covers all tables, with half of the weight on the overall one, so that 57 suites do not drown it.

**Which pairs get a full comparison.** Of 50 jobs spread over 0.1. The three columns all have five groups.

| The quick look | Groups | Missing | Liars |
|---|---|---|---|
| None | 1,225 | 1,225 | 1,225 |
| One room for each job. Both jobs of a pair are charged all that the look missed. Chains of wins need no comparison | 280 | 288 | 493 |
| Charged only what neither already explains (`experiments/screen_by_job.py`) | 131 | 223 | 358 |
| Each pair's exact room for gaps and readings (chosen) | 131 | 98 | 108 |

Chains by themselves saved nothing in the first two columns. The chosen look is within 0.03 standard errors of `compare` in nine pairs of ten.

**What it cannot see** is the test of workers on a pair's differences, which is half of the cost. On sound fleets its false alarms add 1 to 2.6 standard
errors a side. With an earlier look forced on 20 sweeps of 12 jobs, 2 of about 3,900 wins were ones that `compare` called unclear. So up to 15 jobs are
all compared, and so are the direct wins of a job that is named best. A test shows that workers who really are a little off win nothing in a sweep of 20.

**Smaller changes.** Skipping the figures that a comparison's own poolings never read took a pair from 6.3 to 4.8 ms, and from 10.6 to 9.9 with groups, with
the same bits. Judging each job in a thread while the next was fetched took the fetch from 0.5 to 1.5 s in one noisy run, in which rankings took up to 7.8 s.
We suppose that the threads fought for the interpreter's lock, and took it out.

**The 2 s are met only without groups, or among equal models.** `docs/guides/ranking.md` has the times. What is left is flat: about 100 comparisons of four
poolings each, 0.5 s to fetch reports as JSON, and 0.4 s to start the command. Packed reports, and a test of workers for many pairs at once, would come next.

**False wins** among 20 equal models were 5.2% and 5.8% (groups) on the first 400 seeds. Plain paired t tests with Bonferroni's correction give 5.5% and 6.0% on
those same seeds, and 3.7% on 6,000, so that was chance. The next 1,200 seeds gave 4.1% and 2.8%. All ranks of 16 unequal models held in all 1,600 sweeps.
