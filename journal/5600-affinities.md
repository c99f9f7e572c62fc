# Keeping a worker on its checkpoint

## The problem

A team's sweep of 30 checkpoints of 10 jobs on six workers made 2,509 loads, and lm-eval's took four times its ideal. The scheduler deals an owner's oldest job to every
worker, and every tenth seat goes round all the jobs. So each worker met every checkpoint many times. Each connector had a remedy of its own inside the worker: lm-eval kept a model
for ten loads' time and handed the rest back, and Inspect dropped models that had been idle for 5 s. A worker cannot choose well, since it sees neither the queue nor the other workers.

## The design

The leader gives each worker one affinity, and deals it only those jobs and the ones with none. `scheduler/affinity.py` has the rules. The worker enforces only what is safe:
a draw of another affinity waits until its processes are empty, and they are then replaced. So a wrong guess of the leader's costs time and never memory.

## Rules for choosing

`python -m experiments.affinity_rules`, with two seeds. Each cell has the time over the ideal, and the loads. These ran before the change that follows the table.

| Rule | 30 checkpoints | Loads of 60 s | 31 of uneven speed | 7 checkpoints |
|---|---|---|---|---|
| No affinity, and the function keeps its last model | 5.86, 550 | 12.74, 520 | 4.70, 551 | 1.99, 100 |
| Every worker to the oldest affinity, as jobs go | 2.67, 180 | 4.65, 180 | 2.37, 186 | 1.76, 42 |
| One worker for each, and never more | 1.03, 30 | 1.02, 30 | 1.11, 31 | 1.58, 7 |
| One for each, and then join any queue | 1.10, 38 | 1.17, 40 | 1.10, 41 | 1.16, 14 |
| One for each, and then join a queue that outlasts a load | 1.10, 37 | 1.17, 36 | 1.10, 40 | 1.16, 14 |

I expected the last rule to win everywhere. Never sharing beat it on 30 checkpoints, and the reason was the sweep's first moment: its first job arrives alone, and all six idle workers load that checkpoint.
So no affinity is shared until jobs have stopped arriving for 1 s, or it is 10 s old. That alone took `benchmarks.scheduler_sweep` from 1.09 to 1.03 with loads of 10 s, and from 1.16 to 1.01 with loads of 60 s.
It costs a lone job up to 1 s for its further workers. The test of a queue's length gained no time in these sweeps, and saves a few loads.

Real workers took 1.11 times the ideal in `benchmarks/checkpoint_sweep.py`, with 38 loads, before that change, and 1.04 with 30 after it.

## Freeing a model

| Way | For | Against |
|---|---|---|
| A new process | It frees anything, even a server that a provider has started | It repeats the imports |
| The function drops its own | No imports | A team must get it right, and Inspect's providers did not |
| A spare process, ready in advance | Both | Twice the processes for everyone. Not built |

A new process is the rule. lm-eval drops its own, since importing it and indexing its tasks takes longer than many loads.
Inspect names an affinity only for a provider that loads into the worker. With one for hosted models too, a worker of 200 slots would call one API at a time.

## Time spent loading

- With `@clippool.loads`, and in both connectors, grants wait in the process until the load ends. No draw has begun, so no length, age or time limit includes it, and nothing is handed back.
- Without it the first draws load. The leader learns no lengths from those, and reads their ages less the load. Their saved `seconds` still include it, and so a new leader's first sample does.
- A warm-up trial would need no decorator. It idles all slots but one for a whole rollout, which may be an hour, so it was not built.

## Costs

With no job using any of this, the new code has 0.3% of the scheduler's time in a profile of `benchmarks.scheduler_turn 1000 80 8 400`. Three runs each way gave 22.9 to 27.0 µs a rollout before, and 24.1 to 26.3 after.
With 200 affinities on those 1,000 workers it is 91 µs, since each affinity is a pool with its own split and grant. Granting all pools at once should halve that, and is not done.

## What is left

One worker runs a checkpoint alone, so nothing compares its scores. Bringing three workers to each would triple the loads. `replicate:3` does that for a team that wants it, and the README lists the rest as a known issue.
An instant worker is still held to the fleet's pace, or it would take a whole sweep.
