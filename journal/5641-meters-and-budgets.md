# Meters and budgets

**The problem.** A team could not see or cap what a job costs. Totals must include draws that never count, and must count each once through a new leader, repair, moves and backups.

## Where amounts live

These were argued, and only the last was built.

| Option | Why not |
|---|---|
| A column of the table of draws | Trials and replays have no row. A stopped copy's row is final before its cost is known. A draw that dies would tell nothing, and a budget would hear of nothing until a draw ended |
| A running total for each leader, as `rollouts_run` has | A score that reaches one replica is told again to the next leader. The seal may then read both totals |
| **A running total for each worker and job, of which replicas keep the highest** | Chosen. Telling twice is harmless, and notes already merge, move and are backed up |

The price is a note that grows with a job's workers, and no amount for a single rollout. The leader also runs Python for each meter in a frame.

A worker tells a new leader only of the jobs in its seats. So the receipt of a trial or a stopped draw, which awaits no row, now waits for the note.

A `from_job` starts from its earlier job's totals. From zero, a program that resumes every incomplete job would spend its budget again and again.

| CPU for a rollout, in µs | Before | Unused | Each rollout spends two units |
|---|---|---|---|
| The scheduler (`scheduler_turn 600 256 8 200`) | 11.3, 9.2, 10.4 | 10.0, 9.9, 10.0 | |
| Three nodes, at 1,000 rollouts a second on two shared cores | | 466, 476, 501 | 515, 527, 484 |
| Two real workers, in those runs | | 265, 268, 266 | 294, 329, 285 |

Unused, a worker pays 2.2 µs a rollout, timed alone, to look for amounts from subprocesses.

## Stopping at a budget

Running draws end as usual, and only grants that have not begun are recalled. `python -m benchmarks.budgets 200` stops jobs of 400 rollouts about half way, on 32 slots. Failures take five times as long.

| Costs ten times as much | Bias, in standard errors | Overshoot in mean rollouts a slot, on average and at most |
|---|---|---|
| A failure | -0.04 ± 0.08 | 2.0, 2.7 |
| A pass | +0.06 ± 0.09 | 0.6, 1.0 |

All intervals covered, but they allow for the missing half. We expected one rollout a slot. The draws that are running at any moment are mostly the long ones, so it is more where those cost more.

## What failed

- The note that closes a job woke no replica, since no row came with it. Jobs waited for their deadlines, and the seeded net found it.
- A restore gave that note to an open job before its scores. It now comes last, like a cancel.
- A token with only the role `submit` could add to any team's totals. The test of privacy found it.
- A client's meter named the job's time of acceptance, in case its id was used again. A deleted job's id never is, so that went.
