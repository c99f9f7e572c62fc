# The bias in many small shards

**Problem.** With 50,000 shards of two to four rollouts, heavy-tailed lengths and a tenth preempted, the correction for age keeps a bias of 0.3 to 0.5 standard errors (entry 2050).
The cause is now known, and the estimator is unchanged.

**The cause.** Passing weight on is unbiased if heirs take it in proportion to the weight that they hold at that age: each then expects to gain what it expects to lose.
Our claims are fixed when a rollout becomes its task's only survivor, and leave out what it has inherited since. So rollouts that have long been alone get too little.
With one rollout a shard all are alone from the start, and with twenty little weight crosses tasks. The right claim is today's times G(s), where s is the age from which the heir was alone,
and G(s) is the chance that a draw is not preempted by then.

## What was tried

`python -m experiments.exact_heirs 2 30`, and the same with 4. Each row has the same 30 jobs, and the bias is in standard errors.

| Change | Two rollouts | Four rollouts |
|---|---|---|
| None | 0.49 ± 0.07 | 0.42 ± 0.06 |
| No sole survivor uses its stand-in, as entry 2050 proposed, but with a slope of 1 | 0.54 ± 0.08 | 0.37 ± 0.05 |
| **Claims times G(s),** from the job's one rate of preemption | 0.09 ± 0.07 | 0.14 ± 0.06 |
| Both | 0.10 ± 0.08 | 0.07 ± 0.05 |

**Wrong guesses.** The stand-ins were the first suspects, and then the blocks of ids. On ten other jobs the bias was 0.41 for both sizes. First draws alone gave 0.20 ± 0.16 and 0.30 ± 0.06.
The second row's change with no blocks gave 0.33 and 0.36.

## Why it is not adopted

Step 3 of the bound's proof needs one report to change only its own claim. G comes from all reports, so one false age would move every claim. A wave's G is also a step, which one rate misreads.
Waves, the other kinds of `benchmarks.lost_draws` and those of entry 2051 were not run with it.

Untried: take G from the Kaplan-Meier curve of the losses, held flat once few reports are at risk. One report then moves each claim by a small known factor, which step 3 can charge on all the weight that crosses tasks.
