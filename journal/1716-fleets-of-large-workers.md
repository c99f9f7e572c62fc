# Fleets of large workers

**Problem.** The scheduler had been tuned on workers of 1 to 16 slots. Uneven fleets with workers of up to 128 slots (`tests/scheduler/labs.py`) showed three faults.
Figures are means of 8 runs in virtual time, on the seeds that showed the faults. `docs/internals/scheduling.md` has others from new seeds.

## A wave made honest workers seem to differ

With one rollout a shard, a preempted worker had reported only its quick outcomes. The worker that ran the rest again carried their whole correction.
The estimator saw `workers_differ`, and intervals were 1.0 to 4.8 times as wide as with no fault, with a median of 2.6.

A report is now charged to the first worker that was dealt it, even if that was preempted before it had a score. Widths became 1.01 to 1.09.
Testing workers on what length leaves unexplained was rejected untried: it would excuse a broken worker whose failures take as long as true ones.

## Slow workers stalled small jobs

Two of 24 workers were slow, with a tenth of the slots.

| Time over the ideal | Before | With 1 to 4 |
|---|---|---|
| 300 x 1, 20 times slow | 4.12 | 1.01 |
| 100 x 10 | 2.37 | 1.05 |
| 20 x 20 | 12.35 | 1.51 |
| 200 x 10, 4 times slow, with preemption | 1.85 | 1.22 |

1. Slow workers' draws were part of the fleet's hazard, and hid each other: ten draws, all older than any other, gave evidence of 9 where 12 was needed. Odd workers are now left out of it.
2. A margin of 3 can hardly show a worker that is 4 times slow. Evidence at 1.25 now suffices, if the estimated slowness is past 3.
3. A worker that runs one shard's rollouts all at once never had three shards to be judged on. Its draws are now copied, and compared with other workers' draws of that shard by Fisher's test.
4. A lagging worker gets none of a job's last rollouts. That cannot bias anything, so it needs less evidence.

They were not measured apart. At first the third stopped only that shard's draws, and one job of 12 x 20 still took 6.6 times the ideal. It now stops all of that worker's draws in the job.
With no slow worker and tasks whose lengths differ (sigma 1), the copies cost 1.4%, and no draw was stopped as slow.

## Innocent shards ran one at a time

A shard on which two workers had died alone ran one rollout at a time on each worker. On a fleet of six large workers, 60 rollouts then waited beside 300 idle slots, and
the job took 4.4 times the ideal. Such shards may now fill a sixth of a worker's slots, and a thirty-sixth after a third death.

## Where the time of `simulate agents` goes

| Rollout functions | Mean job | Last job | Extra rollouts |
|---|---|---|---|
| Real nodes, overloaded, with moves of the scheduler (slow passes, as in the next row) | 1.86 | 1.26 | 7.6% |
| Real nodes, with no move | 1.54 | 1.19 | 0.6% |
| Virtual time (slow failures, as below) | 1.44 | 1.13 | 0.6% |
| With a move every 20 s | 1.75 | 1.65 | 10.4% |
| With rollouts of 12 s in place of 3 s | 1.34 | 0.98 | 0.8% |
| With no hold on a job's last shard | 1.20 | 1.18 | 0.7% |
| With both of the last two | 1.11 | 0.98 | 1.1% |

So moves cause the extra rollouts, and the hold on a new fleet is most of the scheduler's own cost. The hold stays, since a result that closes before a broken worker is caught
cannot be mended. Both are known issues. Moves need an open shard's scores to be stored.

Heavy tails left a bias of +0.37 and +0.31, and costs in groups -0.45 and -0.25, on the old and the new seeds, each ± about 0.1. The cause was not found.
