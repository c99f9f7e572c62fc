# A load that starved itself

## The problem, and how we knew

0.4.0 was published as holding 290 jobs a second and failing at 366, where 4,631 submits had no answer in time. We wrote that
the cause was unknown. It was the load. A team process planned its first 2,000 jobs before the clock started, and every later
one in a thread. A plan says when a job's map phase ends, and takes 1.9 ms of numpy calls on small arrays, nearly all of it
holding the interpreter's lock. Once the threads fell behind there were 33 of them, and the event loop that sends submits got
one turn in 34. At 330 a second each team process burned 1.8 cores, while no reducer was 65% busy.

The run could not show this. It printed the workers' lateness and CPU, and nothing about the teams.

## Options

| Option | Cost | |
|---|---|---|
| Plan every job first | 1.9 ms a job: two minutes before a hold of 620 a second with three teams, and a surge plans five jobs for each that runs | Used to confirm the cause: 370 then held for 150 s |
| Plan on the team's event loop | 38% of its time at 200 a second, and a stall of about 0.1 s for each job of 100,000 shards, which would be read as the service's latency | Not built |
| A `ProcessPoolExecutor` | Two more threads in the team, the workload pickled for each job, and workers that outlive a killed team | Not built |
| **A child process for each team, asked over a pipe once a job is accepted** | A message each way. The answer is not needed for 3 s | Chosen |

The first 2,000 jobs are still planned before the clock starts, so that a light run, whose load shares cores with the service,
does no planning while it is timed.

## A run now fails if its load was starved

Each process of workers or teams samples its CPU time, and the time for which its main thread waited for a core. The run fails
if those fill 90% of any 5 s, or if a hundredth of the sends, submits or closes are 0.5 s late. Lateness alone would not do: a
process at its limit is on time until the moment that it is not, and reads its answers late before it sends late.

The rule fired on its first run, on the workers. Their processes were sized by jobs a second, but 1,000 workers that send every
50 ms cost about two cores at any rate. They are now sized by both.

## What it changes

With the mended load, on 12 cores, for 300 s, one run each:

| 0.3.0 at | p99 | Largest reducer | Busiest workers; teams | |
|---|---|---|---|---|
| 190 | 0.43 s | 410 MB | 50%; 52% | held |
| 205 | 0.47 s | 412 MB | 52%; 38% | held |
| 220 | 0.60 s | 658 MB | 54%; 38% | memory grew from 379 to 651 MB |

So 0.3.0 holds 205, and not the 142 that we published. **Our wrong guess** was that 142 was near enough, and that only the
host was busy. The load had hurt both releases, and mending it raised the target from 426 to 615 jobs a second.

Every earlier run with more than 2,000 jobs for each team process is suspect where it blames unanswered submits on the service:
[152](152-load-for-capacity.md), [182](182-overload.md), [190](190-scaling-partitions.md) and
[192](192-separate-machines.md). Each now says so.
