# Heirs inherit by the weight that they hold

**Problem.** Entry 2371 found why 50,000 shards of two to four rollouts were biased by 0.3 to 0.5 standard errors. Its cure made each claim depend on all reports, which the proof of `clip_bound` did not allow.

**First change: growth.** Each claim is divided by how much the heirs' weights had grown before its rollout was alone. The growth is read from the heirs themselves, so a wave is a step and needs no rate.
Its divisor has a floor M, which limits what one report does to the others' claims. The bound charges that on the weight that is censored later.

| M, on 40 jobs | Bias with two rollouts | With four | `clip_bound` with two, in standard errors |
|---|---|---|---|
| No growth | 0.41 | 0.37 | 2.26 |
| **A 64th of the reports** | 0.15 | 0.16 | 2.41 |
| A 256th | 0.15 | 0.16 | 2.82 |
| A 1,024th | 0.15 | 0.16 | 4.47 |

That looked like enough, but the known issue's own test still gave 0.27 on its 12 jobs. We blamed chance, tried 32 jobs, and got 0.26. The test has its 12 again.
On 120 other jobs the bias was 0.40 before, 0.14 with growth, 0.12 with no blocks as well, and 0.01 with growth and the next change, each ± 0.04.

**Second change: a sole survivor's stand-in is ignored.** Only slow tasks tend to get a long stand-in, so using it makes the censoring depend on the task. Whole reports had this fault, and the blend of E and U cured it.
Large jobs now use that blend for sole survivors, at the price of a second pass. The blend also turns to U where E has no heirs, as after a wave that took every draw of some age.

**What failed.** The second change first applied from 8,192 reports, with the whole reports' threshold of 0.15 deviations. On 10,000 shards of four rollouts that lose their whole fleet twice, it raised the bias from 0.74 to 1.30.
So it starts at 32,768 reports, where the test for U has power, with a threshold of 0.04. On 33,000 such shards it then changes nothing.

**Result.** On 60 fresh jobs of 50,000 shards, the bias is 0.08 ± 0.06 with two rollouts, and 0.06 ± 0.04 with four. With the first thresholds, 100 jobs of each covered 95% and 97%, at 1.17 and 1.12 times a fault-free width.
Of 28 smaller kinds with 100 jobs each, 26 were within 0.18. Two kinds of single costs had 0.3 ± 0.11, with and without these changes. The table in `docs/internals/lost-draws.md` was not run again.

**What stays,** and is a known issue. Uneven waves on many small shards had not been measured. Each figure has 24 jobs of 10,000 shards.

| Bias | Before | With growth |
|---|---|---|
| Four rollouts in order, and twice the whole fleet goes: passes, and costs | 0.87, -0.41 | 0.74, -0.37 |
| Two rollouts, and a wave on the hardest tasks | -0.40, 0.37 | -0.41, 0.37 |

The first is 1.05 on 33,000 shards. We suppose that the age at which a rollout is hit there depends on its siblings' lengths, so that other tasks' survivors are no fair heirs.

**The interval now allows for that.** Preempted rollouts and their heirs should come from like tasks. Under those waves their tasks' other scores or lengths lay 5 to 15 standard errors apart, and under steady preemption at most 1.2.
The first try gave a value as many deviations as its task differed by. That was up to twice the bias, and made a harmless wave 2.5 times as wide, since two rollouts that are censored at one age looked like a long task.
With 0.6 of it, and without those ties, on 100 fresh jobs each, or 40 of the largest:

| Jobs | Bias | Covers | For these tasks | Width over a fault-free run's |
|---|---|---|---|---|
| 10,000 x 4, twice the whole fleet: passes, and costs | 0.66, -0.29 | 99%, 95% | 100%, 97% | 1.49, 1.20 |
| 33,000 x 4, the same | 1.26 | 100% | 100% | 1.85 |
| 10,000 x 2, the hardest tasks: passes, and costs | -0.48, 0.33 | 99%, 99% | 97%, 96% | 1.31, 1.18 |
| 50,000 x 2, the same | -0.95 | 100% | 100% | 2.27 |
| An even wave, on 10,000 x 2 and 50,000 x 2 | -0.05, -0.06 | 96%, 92.5% | 96%, 92.5% | 1.01, 1.02 |
| 10,000 x 2, steady, heavy-tailed costs | -0.61 | 93% | 93% | 1.50 |

The last row's cause was not sought. We suppose that it is the guess for draws that are older than any that finished.
