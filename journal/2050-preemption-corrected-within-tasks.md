# Correcting for preemption within tasks

**Problem.** A group's tasks shared one set of Kaplan-Meier weights, so a wave that hit some of them left up to 3.4 standard errors of bias. With a score that is unrelated to length,
the correction itself made 5.0. Entry 1902 had tried a task's own draws under the group's weights, and that was biased under steady preemption.

**The idea.** A stand-in that outlasts the lost draw is a sample from exactly the right distribution, as in rejection sampling. The other rollouts are censored, and a task's own
Kaplan-Meier weights are unbiased but for what its longest rollout leaves over. So only that weight needs other tasks.

## Where the left-over weight goes

`python -m experiments.within_tasks 40`, run while the estimator still had one set of weights (`experiments/kaplan_meier_by_group.py`). Each cell has the bias and the added scatter, in standard errors.

| Jobs | Nothing | One set of weights | All longer | All, fitted slope | Sole survivors | Sole, slope 1 | Sole, fitted slope | Sole, 16 blocks |
|---|---|---|---|---|---|---|---|---|
| 2000 x 20, slow failures, steady, alike | 15.77, 0.60 | 0.01, 0.39 | -0.02, 0.27 | -0.01, 0.27 | -0.02, 0.27 | -0.01, 0.26 | -0.01, 0.27 | -0.02, 0.27 |
| 2000 x 1, slow failures, steady, differ, tail 1.0 | 2.19, 0.39 | -0.05, 0.35 | -0.18, 0.35 | -0.18, 0.35 | -0.18, 0.35 | -0.18, 0.35 | -0.18, 0.35 | -0.15, 0.35 |
| 2000 x 20, cost, steady, differ, tail 1.0 | -12.06, 0.51 | -0.01, 0.64 | -0.78, 0.68 | -1.09, 0.67 | -0.25, 0.64 | -0.28, 0.64 | -0.32, 0.62 | -0.22, 0.62 |
| 2000 x 4, slow failures, wave, differ | 2.95, 0.32 | 0.08, 0.30 | -0.17, 0.29 | 0.24, 0.28 | -0.06, 0.29 | -0.05, 0.27 | -0.05, 0.28 | -0.05, 0.28 |
| 600 x 20, slow failures, waves, differ | 1.87, 0.14 | 0.41, 0.11 | 0.02, 0.08 | 0.04, 0.08 | 0.02, 0.08 | 0.05, 0.08 | 0.03, 0.08 | 0.02, 0.08 |
| 600 x 4, slow failures, waves, differ | 5.10, 0.47 | 1.49, 0.41 | -0.04, 0.42 | 0.39, 0.42 | 0.10, 0.45 | 0.17, 0.46 | 0.12, 0.45 | 0.11, 0.46 |
| 2000 x 20, slow failures, block, sorted | 1.81, 0.12 | -2.17, 0.11 | -0.01, 0.09 | -0.01, 0.09 | -0.01, 0.09 | -0.05, 0.09 | -0.01, 0.09 | -0.01, 0.09 |
| 2000 x 1, slow failures, block, sorted | 1.11, 0.30 | 3.44, 0.33 | 0.31, 0.25 | 0.31, 0.25 | 0.31, 0.25 | 0.31, 0.25 | 0.31, 0.25 | 0.07, 0.25 |
| 2000 x 1, unrelated, block, sorted | 0.05, 0.32 | 5.00, 0.45 | 0.75, 0.32 | 0.75, 0.32 | 0.75, 0.32 | 0.75, 0.32 | 0.75, 0.32 | 0.08, 0.34 |
| 2000 x 4, unrelated, hardest, differ | -0.03, 0.23 | -0.03, 0.24 | 0.26, 0.23 | 0.07, 0.23 | 0.25, 0.23 | -0.04, 0.23 | 0.07, 0.23 | 0.25, 0.23 |
| 2000 x 1, unrelated, hardest, differ | 0.04, 0.31 | 4.98, 0.33 | 0.72, 0.32 | 0.72, 0.32 | 0.72, 0.32 | 0.72, 0.32 | 0.72, 0.32 | 0.73, 0.32 |

Sole survivors were chosen, since they are in the lost rollout's own state, with a slope of 1 and with blocks of ids. A fitted slope did no better, and would have needed its own proof.
Weight passes along a Markov chain, so a coupling proves the bound, and no cap on weights is needed. The worst bound with heavy tails fell from 223 standard errors to 37.

## What each later part gains

| Part | Without it | With it |
|---|---|---|
| A rollout that failed or is overdue passes on what it inherits | The scheduler's heavy-tailed fleet: 0.35, where one set of weights had 0.26 | 0.13 on the same runs, and 0.13 ± 0.06 on 64 fresh ones, at 1.40 times the width |
| The tail's trend from its longest 30%, followed from an R² of 0.1 | Heavy-tailed costs: -0.46, with 10% and 0.5 | -0.13 |
| Two corrections for shards of one draw | 100,000 x 1 under steady preemption: -1.27. A wave on the cheapest tasks: 0.50 | -0.18 and 0.03 |
| Clipping such a shard's value at three times the third largest, not two | Heavy-tailed costs: -0.22 | -0.07, on other seeds |

**The cause of the heavy tails' bias** was found by comparing each filled-in score with the simulator's true first draw. Overdue and crashed rollouts are the longest, so they inherited most, and they
were valued at their task's mean or at a short stand-in's score. What remains is mostly their own weight, which no correction may touch.

**A wrong guess.** Always accepting a long stand-in looked unbiased at 2,000 shards. But it takes the slow tasks out of the censored set, and with one draw a shard that bias is fixed while the error shrinks.
Only a run of 100,000 shards showed it. Such shards now use first draws alone, unless the long stand-ins differ from their heirs. Switching on the difference between the two corrections was tried first:
it is mostly the noise of their tails, and heavy tails then had a bias of 0.3 and covered 87%.

**What stays.** With one draw a shard, a wave that picks tasks only mildly is taken for even preemption, since tasks of unlike speeds give their stand-ins the same difference. With four rollouts and a sigma of 1,
50,000 shards had 0.47 where one set of weights had 0.25, but 0.12 against 0.63 in a wave (five jobs each). Over 40 fresh jobs it was 0.32 ± 0.04, and 0.54 ± 0.06 with two rollouts, which is a known issue.
Untried: giving such shards two corrections as well, where the exact one has a slope of 0 and lets no sole survivor use its stand-in.
A sender that scales a slow worker's ages and not its lengths now gets 0.25, up from 0.07.
If 600 single draws all start at once and the whole fleet goes twice, the prototype was 0.4 and 0.9 off, against 2.1 and 0.95. That case was not run on the final code.

## False lengths and losses

A test of a worker's rate of loss would convict every spot machine. A test of its corrected scores would convict a worker that runs the others' stand-ins. So two gross signs are tested, in `pooling/clocks.py`.

**A wrong guess.** "At most half of a worker's stand-ins are shorter than the draw they replace" is false: that holds over all its rollouts, and not among those that were hit. In the scheduler's fleets the share was 44 to 66%,
and that test named 0.4 sound workers a job in one of them. Counted over all rollouts, it still named two late workers in 1 job of 100. They had run only stragglers' stand-ins, so a worker now needs half an average share of the work.
None was then named in those jobs. Entry 2051 has the figures for real faults.

## Time

Pooling 2,000 x 20 with a tenth lost takes 9.7 ms, where it took 8.6. Reports with no losses cost no more than before.
