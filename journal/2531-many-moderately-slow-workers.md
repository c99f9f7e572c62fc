# The bias that moderately slow workers leave

**Problem.** A slow worker's running draws are stopped, and their ages divided by its slowness. [2050](2050-preemption-corrected-within-tasks.md) found 0.25 standard errors in a model where its finished draws' lengths
are not divided. That model still gives 0.23. The real scheduler saves a length as it comes, which can be before the worker is known to be slow.

Each figure is 8 jobs of 3,000 single rollouts, which all run at once on a new fleet of 200 workers, in virtual time. It is the bias in standard errors, ± 0.05 to 0.14.

| Slow workers | Slow failures | Slow passes | Cost |
|---|---|---|---|
| 10%, 20 times | +0.08 | | |
| 1%, 5 times | +0.07 | | |
| 10%, 5 times | +0.54 | | -0.33 |
| The same, with ages and lengths divided by the true slowness | +0.11 | -0.10 | +0.10 |

A worker that is 20 times slow is stopped before it finishes anything, so its ages do not matter. One that is 5 times slow is stopped early only if its draws happen to be long, and its slowness is then overestimated.
Otherwise its quick outcomes count, with lengths that pass for slow ones.

| Fix, for 10% at 5 times | Slow failures | Slow passes | Cost | Time over the ideal |
|---|---|---|---|---|
| Estimate slowness by Robbins' rule (`experiments/slow_workers/robbins.diff`) | 0.62, and 0.62 without, on 40 smaller jobs | | | |
| A budget for stopping draws of workers that have finished some | +0.36 | -0.35 | -0.24 | 1.5 to 2.8 |
| Stop none once such workers have finished many | +0.41 | -0.31 | -0.28 | 1.3 to 2.7 |
| Test workers jointly, by e-BH | +0.10 | -0.44 | +0.09 | 0.95 to 1.1 |
| **The last two, and a draw that is waited for is overdue that much later** | +0.13 | -0.22 | -0.02 | 1.35, 3.4 and 1.5 |

Waiting gains little, probably because the job then gives those draws up as overdue. The joint test finds all the slow workers before they finish a draw, and is the quickest too.

But where 70% of the outcomes are slow, nothing shows such a worker until its quick draws have ended. True ages would bring -0.44 to -0.30, and true lengths as well to -0.10. So such a job waits, and 22 of the 24 intervals covered.
Giving those stopped draws the full allowance was not tried: it would drop their correction, and leave the estimate further off.

The joint test needs three slow workers, so 2 of 20 with 300 rollouts still leave +0.16, -0.11 and -0.24 (40 jobs each).

Untried: void a stopped worker's finished draws too. That needs no slowness at all, but those scores are already saved, so it takes a redo that lists what it voids.
