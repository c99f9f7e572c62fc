# Draws that killed their workers as they ended leaned slow

**Found** by an independent test of lost draws, run by a model (`third-draws-worker-killed-at-end-biases`), and left open in [3800](3800-a-crash-says-how-long-a-draw-ran.md).

**How it showed.** Where a tenth of the draws did so, whatever their outcomes, the estimate was 3.5 standard errors off.

**Cause.** 0.14 corrected each such draw as if it would have run on. That is right only if its machine went for another reason.

**Fix.** 3800 said that the two cannot be told apart. That holds for one draw, but not for a job's. Machines take draws in proportion to the time spent at each age, and killers die at the ages at which draws end.
`pooling/own_ends.py` estimates the share of killers from that, and that share of the correction is taken back. A worker's other draws are now marked `cut_short` too, since any of them may be the killer. That is estimator 14.

Biases in standard errors, in the worst of three kinds of score, over 40 to 100 synthetic jobs with exact ages. Each cell has 0.14 and then now.

| Draws, share lost, slots a worker | Killers | Half of the deaths | Steady loss of machines | Machines at one age |
|---|---|---|---|---|
| 200, 3%, 1 | 0.37, 0.25 | 0.18, 0.12 | 0.06, 0.10 | 0.03, 0.03 |
| 200, 10%, 1 | 1.41, 0.60 | 0.58, 0.40 | 0.09, 0.11 | 0.04, 0.04 |
| 200, 10%, 2 | 0.58, 0.41 | 0.30, 0.11 | 0.07, 0.14 | 0.04, 0.04 |
| 2,000, 10%, 1 | 4.61, 0.09 | 2.26, 0.23 | 0.08, 0.10 | 0.03, 0.03 |
| 2,000, 10%, 2 | 2.28, 0.17 | 1.20, 0.25 | 0.07, 0.14 | 0.03, 0.03 |
| 2,000, 10%, 8 | 0.59, 0.26 | 0.30, 0.14 | 0.07, 0.12 | 0.03, 0.03 |

**What failed.** A chi-square test let machines that went at one age pass for killers, at a bias of 1.0 in costs. Weighing killers by their number alone left 0.7 in mixed costs, so they are weighed by their effect.

An independent test, run by a model (`again-draws-rolling-kills-pass-for-killers`), replaced machines one by one, some time after all draws had begun. With no young ages, that passed for killers, and leaned by 0.65.
The steady rate is now taken only over the ages at which deaths came. That costs power: the second row's killers were at 0.24 before it.
Machines that go over just the ages at which draws end still pass for killers in part. Where three in ten go so, the bias is 0.26 in 200 draws and 0.7 in 1,000, and was about 0.1 in 0.14.

The first version took ages as exact. On the real scheduler, in virtual time, draws of a second have ages of 0.4 or 1.4 s, and a steady loss passed for killers, at a bias of 0.96. Ages are now compared in whole seconds.
These are 12 such jobs of 400 draws with a tenth lost, in the worst of three fleets, with an error of about 0.15. Each cell has the whole correction, as in 0.14, and then now.

| A draw's mean length | 0.3 s | 0.8 s | 1.2 s | 2 s | 3 s | 6 s |
|---|---|---|---|---|---|---|
| Killers | 1.74, 0.25 | 1.60, 0.61 | 1.22, 1.03 | 1.17, 0.78 | 1.46, 0.52 | 1.41, 0.11 |
| Steady loss | 0.62, 1.35 | 0.15, 0.45 | 0.27, 0.38 | 0.13, 0.32 | 0.07, 0.06 | 0.19, 0.29 |

In the first column every death comes before the next heartbeat, so the two cannot be told apart. The stand-in is then used, as 0.12 promised and did. A steady loss there needs each machine to go every 3 s.
At first the plain mean length decided that, so a majority of brief draws hid the deaths of long ones (`third-draws-quick-majority-hides-long-losses`, at 1.6). Lengths now weigh by their time. The table is from before that.

**The price.** A steady loss sometimes looks like killers, which adds up to 0.1 with exact ages. `clip_bound` grows by the whole correction for such draws, from 0.8 to 3.8 standard errors in the fourth row's passes.

**What cannot be told apart.** If a draw is as likely to end at any age, killers and machines give the same ages. And a draw that hangs until a fixed, ordinary age and then kills sends the reports of one that ran out of memory at that age. The second is assumed. The interval holds both.

**Test.** `tests/pooling/test_crashes.py`, and `tests/known_issues/test_verdicts.py` for brief draws and for those machines.

**One long draw.** A further independent test, run by a model, added one draw of 30 s to 2,000 brief ones, and the bias rose to 4.7 standard errors. The rule for brief draws went by a mean that weighed each length by itself. It now goes by the length under which half of the time is spent (`test_one_long_draw_does_not_hide_that_brief_ones_kill`).
