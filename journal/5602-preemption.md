# Letting an urgent job preempt

## The problem

An urgent job got only its owner's next free slot, which may be an hour away. Stopping draws to make room favours quick outcomes, since the draws that are running at any moment are more often the long ones.

## Choosing victims

| Victims | Work lost | Bias |
|---|---|---|
| Those that look likeliest to fail | Least that is worth having | Cannot be corrected |
| At random | Half a draw each, and a long draw may never end | Corrected by age |
| The youngest on each worker | Least | Corrected by age, and there is least to correct |

Only the last was built. A draw's start is fixed before its outcome, so a victim is censored as a wave's draw is, and the estimator needed no change.

The urgent job is granted seats first, and a worker then stops one victim for each of those grants that has no slot. Stopping first would free slots that other teams' waiting grants could take.
While an urgent job waits, its owner's lower jobs lose their tenth of the rounds, or those draws would start only to be stopped.

## Measured

`python -m benchmarks.scheduler_preemption 150` breaks into a job of 600 rollouts up to three times. [The manual](../docs/internals/scheduling.md#placement) has the table.
The plain mean is off by 3.6 standard errors, and the estimate by under 0.1. Intervals are 3 to 4% wider. An urgent job's rollouts had all begun after 0.4 s, and after 3.8 s without preemption.

A run's bias scatters by 0.5 to 0.8 standard errors, since a victim's rerun is a new draw. So the test's first 25 seeds could not tell 0.25 from 0, and it has 60.
