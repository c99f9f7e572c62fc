# Filling in a lost draw from its own task

**Problem.** A group's tasks share one set of Kaplan-Meier weights, so a wave that hits some of them biases the correction. Journal 1771 left one design untried.

**The trial.** A lost first draw takes the mean of its own task's draws that ran longer, stand-ins included, under the group's weights. With none, it takes the mean difference of the group's longer draws
from their tasks. A second form always counts the group's as one more draw. `python -m experiments.stand_ins 30` gives these biases in standard errors, from 30 jobs a row, each to within about 0.1.

| Jobs | The estimator | In its own task | The same, shrunk |
|---|---|---|---|
| 2000 x 20 passes, a wave on the hardest tasks | -2.16 | 0.26 | 0.16 |
| 600 x 20 passes, all started at once | 0.41 | 0.15 | 0.24 |
| 2000 x 20 passes, a wave at one age | 0.16 | 0.10 | 1.28 |
| 2000 x 20 passes, steady preemption | 0.02 | 0.16 | 0.26 |
| 400 x 4 passes, steady | 0.04 | 0.25 | 0.25 |
| 2000 x 20 costs, steady | -0.05 | -0.26 | -0.33 |
| The same, with a heavy tail | -0.10 | -1.84 | -1.69 |

**Not adopted.** It removes most of the bias of uneven waves, but adds one under steady preemption, which is the common case. The likely cause is that a ratio of weights over a task's few longer draws
is biased toward the shorter ones, and the oldest losses have none. No proof of the bound was attempted.

Untried: holding this figure as a reading of the interval, which needs no new proof, or following it only where losses gather in some tasks more than their lengths explain.
