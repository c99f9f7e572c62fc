# Stopped estimates lean to quick outcomes

A lead of an independent test of the workers, run by a model, with no script. It is confirmed, and open.

**How it shows.** We ran the real scheduler, workers' logic and stopping rule in virtual time, with 1,000 shards of four rollouts on 48 slots. Failures took five times as long as passes.
The lean is from the mean of the first draws of the whole look, in standard errors. Each row is 60 jobs.

| `half_width` | `min_coverage` | Draws preempted | Lean | Intervals that held the truth |
|---|---|---|---|---|
| 0.07 | 0.98 | 5% | +0.20 ± 0.03 | 59 |
| 0.1 | 0.98 | 5% | +0.29 ± 0.02 | 60 |
| 0.1 | 0.98 | None | +0.27 ± 0.01 | 60 |
| 0.07 | 1 | 5% | +0.02 ± 0.02 | 59 |

With a look's shards all started together, and goals of 0.02 to 0.1, it was 0.16 to 0.38, and 0 with a `min_coverage` of 1.

**Cause.** Preemption has no part in it. A look is read as soon as `min_coverage` of it is in, so it lacks its slowest 2%. The interval counts those at their worst, and the estimate leaves them out.

**Why it is open.** Take two jobs whose look meets its goal with 98 of 100 shards. In one the last two are slow failures, and in the other they never report. Their replicas hold the same reports.
The manual has the second close at that look, so the first does too, without scores that nobody has yet. Waiting for a while would end most of the lean, and delay every job like the second. It is a new rule for closing, and was not built.

**Test.** `tests/known_issues/test_looks.py`.
