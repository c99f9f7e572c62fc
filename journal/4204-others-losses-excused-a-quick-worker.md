# Other workers' lost draws excused a quick broken worker

**Found** by a model, while measuring [4203](4203-whose-lost-draws.md).

**How it showed.** One worker of six failed every draw, as quickly as sound ones fail, and a wave took three others. Nobody was named, the estimate was 6.5 standard errors off, and the interval missed in all of 30 jobs.

**Cause.** A worker that loses its long draws looks quick, so the test within tasks excuses quickness if its shards lost many draws. It never asked whose those were, though `clippool worker`'s scheduler says.

**Fix.** If every lost draw names its worker, only a worker's own losses excuse it. That worker is now cut in all 30 jobs, and the bias is under 0.1. In 1,920 jobs with waves and no broken worker, the same number name one as before.

**What failed.** Fitting the trend of scores with length without the workers whose scores never vary changed nothing that mattered.

**What remains.**

| The job | Its result |
|---|---|
| A wave takes every other worker, so the sound ones have only quick outcomes too | The broken worker is cut in half of the jobs. The interval holds the truth |
| The broken worker ends far sooner than any sound draw, and a wave takes half of the fleet | It is cut, but sound workers are named with it, as in 0.14 |
| No lost draw names its worker | The interval misses, as before |

The last cannot be fixed from the reports. Say that three workers lost their long draws, and a fourth ended all of its 250 early. Or that a wave took all four, and the fourth had begun 500 where the others began 208. The reports are the same.

**Test.** `tests/pooling/test_replaced_workers.py`, and `tests/known_issues/test_verdicts.py` for what remains.
