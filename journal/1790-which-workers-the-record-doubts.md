# Which workers the record doubts

**Problem.** With a tenth of 600 workers keeping 80% of their passes, `compare` covered 31% ([1547](1547-faint-shifts-in-whole-jobs.md)), and with two fifths
off, goals covered 0%. No test within one job can mend that, but the service sees other jobs. A prototype doubted each worker whose mean standardized
score over 50 other jobs was past 3 errors, and held the interval without those workers too. It covered 97%.

**Choice.** That reading, with another test (`record/outliers.py`). [The manual](../docs/internals/record.md#figures) has its coverage.

## Each part of the test, by itself

`python -m experiments.record_rules` replaces one part at a time. Each cell is the mean number of workers in doubt after 50 jobs, over 20 seeds.
Where some are off, it gives those that were found, and then the sound ones.

| Rule | 600 sound | Single rollouts, 5% pass | 600 with the same tasks each time | 20 with the same tasks | 60 of 600 off | 20 of 100 off, one shard each |
|---|---|---|---|---|---|---|
| Kept | 0.1 | 0 | 0 | 0.3 | 59.6, 10.6 | 20, 0.1 |
| Past 3 errors, in place of an alarm and then a lenient test | 10.8 | 2.3 | 0 | 0.6 | 56.5, 7.5 | 20, 0 |
| Errors by chance alone, without the spread of the main body | 0.1 | 0 | 474 | 13.6 | 59.7, 11.8 | 20, 1.9 |
| Nothing more for small fleets | 0.1 | 0 | 0 | 3.1 | 59.7, 11.8 | 20, 1.9 |
| For small fleets, a floor under the errors | 0.1 | 0 | 0 | 0 | 59.7, 11.5 | **0**, 0 |
| No allowance for skew | 0.1 | 14.7 | 0 | 0.3 | 59.6, 10.8 | 20, 0.2 |

The prototype drew new tasks and a new deal for each job. A team that runs one benchmark with `shard % workers` does neither, and then nearly every
worker differs for good. That case decided most of the design.

## What failed

- **A cap of 32 reports on a worker's weight in one job,** for runs of like shards. It distorted how much a worker's mean varies between jobs, which measures those runs and repeated tasks directly.
- **A fixed term for skew.** Fleets with rare passes had some doubt 41% of the time. Each tally now carries its job's skewness.
- **The floor.** A large fault looks like repeated tasks to the measure behind it, so it blinded the test for good. Every simulated case passed with it, and the test on real nodes showed it.
  The allowance is now at most a multiple of the errors, which shrink with each job. The price is that 20 workers with fixed tasks have some doubt about a tenth of the time.
- **Letting avoided workers count toward the alarm.** Their scores stand still, so the lenient test stayed on, and each sound worker that it named made it more lenient. With 10 of 100 off,
  8.9 sound workers were avoided on average over 400 jobs. Counting only the doubted workers that have new scores leaves 1.0. Finding nine in ten of a faulty tenth then takes 43 jobs, and not 29.
- **A `compare` that knows only the doubts in its two results.** If the baseline ran on faulty workers, and the team then avoids them, neither result names them. It covered 42% of 36 seeds. So it also asks for today's doubts.

## Not built

The variance between workers shows a shifted tenth some jobs before any one worker does, and a prototype that also held the bias which it implies covered 98% of a wave, against our 95%.
But fixed tasks give the same variance, so those fleets would always be wide. The first ten jobs of a fault of half a deviation therefore cover only 52 to 57%.

## The way back

An avoided worker sends no scores, so its record would never change. Trial draws would serve only our own scheduler, and forgetting the doubt after a while
would let a broken worker count unseen until it was found again. So the advice lapses while the doubt stays: the worker gets shards again, intervals still
hold the reading without it, and its new scores decide.
