# Sending a rollout to a machine that can run it

## The problem

To send some tasks to its one worker with a GPU, a team had to raise `RetryLater` on the others. That group's interval was then 0 to 1.

## Dealing

A job's `needs` are one more rule of `eligibility`. Groups that differ are harder, since a job has one deck.

| Option | Why not, or why |
|---|---|
| A scheduler's job for each set of needs | The journal, goals, `left` and the close all go by a job's row |
| One deck, searched for a card that fits | It reads the whole deck in each turn once the easy cards are gone |
| A pile for each set, and the scarce pile first | It is quickest for one job, but no worker with a GPU would share a group with the others, and a goal's looks would need rules of their own |
| A pile for each set, and the earliest card that fits | Chosen. The plain workers' pile runs ahead if GPUs are scarce, and the GPUs then see only their own cards |

With every job split, `benchmarks.scheduler_turn 1000 80 8 400` costs 35 µs a rollout in place of 24. Cutting its 13 million cards takes 0.9 s when the jobs are read.

The seeded net found one way to wait for ever. A rollout's last try goes only to a worker that has scored. It was always offered first to the pool with least choice, which had none, and was then put off.
It is now offered to the later pools in the same turn. I first did that only for split jobs, until another seed showed a plain job stuck in the same way.
The net also found that a new leader dealt a split job's shards in pieces, so that lists ran them again and again. I took its first such seeds for faults of other code.

## The estimator was the real problem

I expected it to need nothing, since it excuses a worker that ran a group alone. These are 30 jobs for each cell, of five plain workers and one with a GPU.
A cell has the bias in standard errors, and the interval's width over that of a job that trusts every worker.

| The GPU's group | Before | With a wider fence, and no doubt of a lone worker | With no reading that leaves out most of a stratum's workers |
|---|---|---|---|
| Passes 0.1 beside 0.9, 20 of 80 shards | 0, 3.1 | 0, 1.2 | 0, 1.0 |
| The same, 250 of 1,000 | 0, 12.8 | 0, 1.8 | 0, 1.0 |
| The same, 700 of 1,000 | 0, 34 | 0, 2.1 | 0, 1.0 |
| Scores of 10 beside 100, 8 of 80 | 31, 9.3 | 0, 2.7 | 0, 1.0 |
| The same, 50 of 1,000 | 56, 17 | -0.3, 4.3 | -0.3, 1.0 |

With two or more such workers nothing was wrong. With one, the fence cut the whole group, and several readings each took it for that worker's word.
Mending those readings one by one left widths of up to 250. One rule where readings are added mended all but that of far reports, which needed its own line.
Pooling each stratum as a job of its own would be cleaner, but `compare`, looks and the bound all read one fit.

The price is that a lone worker's scores are believed, as they are in a job that one worker ran. The wider fence also raises `clip_bound` where scores have no range.

## The scheduler's tests

Evidence was ranked within groups already. But of two workers that alone run a group, the sound one looks as wrong as the broken one. So the thinning, the rule against convicting half,
the controls of replays and the record now count workers for each set of needs. The test for hasty workers compared all lengths with the fleet's median, and now uses that of the workers that meet the same needs.
