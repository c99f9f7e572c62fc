# Waiting longer for broken workers

**Problem.** With 6 of 64 workers broken, [3130](3130-a-job-closed-during-its-check.md) left one run in four past the limit of 0.25 standard errors. That still holds.

`Lab("slow passes", broken=6)`, in virtual time, from seed 3800. Each bias has an error of 0.03.

| A job waits for a likely conviction that would move it by | Bias | `interval_these_tasks` covers | Mean job, over the ideal |
|---|---|---|---|
| A sixth of a standard error, as it is | -0.20, **-0.26**, -0.09, -0.16 | **91%**, 96%, 95%, 96% | 1.34, 1.30, 1.43, 1.31 |
| A twelfth, on the first two seeds | -0.13, -0.19 | 94%, 96% | 1.48, 1.50 |

**Fix.** None. A twelfth takes 0.07 off the bias, and takes the time to its limit of 1.5. Real nodes were slower than virtual time in 3130, so they would pass it.

No wait helps the first jobs. If the fleet runs only eight, their bias is -0.49 to -0.59 in four seeds. Each broken worker has then run about 15 draws and passed 4 or 5, which one sound worker in 30 does too.
Only replays could tell those two histories apart, and every sound fleet would have to pay for them.

**Test.** `tests/known_issues/test_verdicts.py`.
