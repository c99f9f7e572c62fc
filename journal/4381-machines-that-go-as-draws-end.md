# Machines that went as draws ended passed for killers

**Found** by a model, and left open in [4200](4200-draws-that-met-their-own-ends.md) as worse than in 0.14. So were brief draws, which the last section weighs.

**How it showed.** All draws began together, and three machines in ten went while they were ending. Most of the correction for age was taken back.

**Causes.** Machines are taken to go between the least and the greatest age of a death.

- On the real scheduler the last machines also took a stand-in or two, a second after those began. The least age was then 1 s, and the lack of deaths from there to 10 s looked like killers.
- The least age was rounded down to a second in which hardly anything died, which looked like killers too.

**Fix.** A stand-in that died younger than any first draw is not judged. Where deaths begin late, the share of killers is the lesser of those with that second and without it.

Biases in standard errors. The real scheduler's rows are 14 to 16 jobs in virtual time, with an error of 0.1 to 0.2. The others are 30 synthetic jobs with exact ages.

| The job | As in 0.14 | Before | Now |
|---|---|---|---|
| Real, 200 workers of one slot, which go from 10 to 21 s | -0.11 | 0.80 | -0.06 |
| Real, 60 workers of four | -0.06 | 0.77 | 0.07 |
| 1,000 draws, whose machines go from 8 to 22 s | 0.00 | 1.33 | 0.02 |
| 200 such draws | 0.03 | 0.65 | 0.12 |
| Real, 200 workers, and a tenth of the draws kill as they end | -0.96 | -0.40 | -0.45 |
| 200 synthetic draws, of which a tenth do | -0.89 | 0.05 | -0.20 |
| 1,000 of those | -1.96 | -0.04 | -0.06 |

**Cost.** Killers in small jobs are found less often. With 60 real workers of four slots, the second rule took their bias from 0.0 to -0.3, where 0.14's rule gives -1.1.

**What failed.** Taking the least age as exact let a steady loss of draws of a second pass for killers, at 1.5. Always leaving that second out left 0.3 on the real scheduler.

## Brief draws stay as they are

Each cell is 16 jobs of 400 draws on the real scheduler, with a tenth lost on eight workers. It has 0.14's rule and then today's, with an error of about 0.1.

| A draw's mean length | 0.3 s | 0.8 s | 1.2 s | 2 s | 3 s |
|---|---|---|---|---|---|
| Draws kill as they end | -1.43, 0.02 | -1.47, -0.06 | -1.27, 0.04 | -1.07, -0.01 | -1.45, -0.06 |
| Machines go at a steady rate | -0.07, 1.39 | 0.04, 0.61 | 0.14, 0.14 | 0.11, 0.11 | 0.01, 0.04 |

**The old bug was worse.** It is as large, holds at every length, and needs only a task that runs out of memory as it ends. The new one needs draws of under a second, and machines that each last 8 s or less.

**No fix is possible for deaths that come before their draws' first heartbeat,** as nearly all do in the first column. Nothing dates them. Say that half of the draws pass and machines take a tenth, mostly the slow failures: 54% of the finished draws are then passes.
Or that 54% pass, and a tenth kill whatever their outcomes. The reports are the same, stand-ins included. Meeting halfway would put both off by 0.7.

**Test.** `tests/pooling/test_crashes.py`, and `tests/known_issues/test_verdicts.py` for brief draws.
