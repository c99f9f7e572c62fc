# Gates, and the leader's turns

**The problem.** A task's leader must hear 5,000 workers each second, and another must replace it within 2 s. The design is in [5001](5001-the-table-of-draws-and-the-frame.md).

All figures are from three nodes on four cores of a busy virtual machine, with no TLS. The fleet and the team shared those cores. Each is one run, unless several are given.
Real workers saturated the cores at 11,000 scores a second, so most runs use the stand-ins of `benchmarks/main_job/light.py`, which have real connections and frames.

## The parts

| Part | Where | Choice |
|---|---|---|
| A worker's link | `client/fleet_link.py` | It pings after 0.3 s with no answer, and calls another node after 0.5 s more. It keeps the old connection until the new one is up, so a gate that is only late loses nobody |
| Plain HTTP | `client/fleet_dial.py`, `server/tunnels.py` | The connection's bytes go in POSTs, which any reducer passes to the one that opened it. A link for each request would need the leader to route each answer anew. Tested in one process, and not behind nginx |
| The gate | `dispatch/gate.py`, `server/fleet.py` | A flood is read more slowly, and not dropped, since each dropped frame costs a larger `Hello` |
| The leader | `dispatch/{cells,leader,led_jobs}.py` | A reducer that gets frames before it knows that it leads listens, but loads nothing. Dropping them would cost a beat |

Announcements and the list of live reducers are those of `scheduled_jobs.py`, with `in_cells`. Frames travel in `Letters`. Once the old scheduler goes, only that file's first half, `closed_jobs_counting` and `spec_and_owner` are needed.

## Fewer turns

With a turn each 20 ms, the profile was mostly fixed costs: numpy calls in the leader, and a message and a sync in each replica.

| 600 workers, 20,000 scores a second, 12 reducers | Nodes' cores | The leader's |
|---|---|---|
| A turn each 20 ms | 2.04 | 0.65 |
| Up to 80 ms, as the turn's cost says, with gates on the same grid (`dispatch/turns.py`) | 1.57 | 0.45 |

The price is latency. From a whole job's last rollout to its result took 0.06 s before and 0.11 s after, at the medians of only 3 and 18 jobs. The grid's own gain was not measured.

## Where the time goes

The main job at full size: 200 jobs of 2,000 x 20 rollouts, on 600 stand-ins of 256 slots, with 12 reducers. The leader's node was killed at 279 s, and stayed down. All 200 results were right.
[5000](5000-where-the-time-went-in-0-15.md) has 0.15's run, which had nine machines, TLS and real workers, so the two are not a pair.

| Seconds | Half | 90% | Last |
|---|---|---|---|
| A worker starts its last rollout | 416 | 416 | 416 |
| The team holds a result | 281 | 447 | 479 |
| The same, in an ideal schedule that waits for every draw | 287 | 453 | 500 |
| From a job's last rollout to its result, in 18 whole jobs | 0.11 | 0.15 | 0.17 |
| The same, in 182 that first waited for draws to be overdue | 2.1 | 6.0 | 10.0 |

Sound slots ran over 99.5% of the time while work was queued. The tail is the last long draws. The nodes took 72 µs a rollout, against a limit of about 15.

| While work is queued, at 21,000 a second | µs a rollout |
|---|---|
| Four reducers a node | 55 to 73 |
| One reducer a node | 31 |
| 2,000 jobs and 5,000 workers, with four reducers a node and a profiler | 99 with the first filling of the slots, and about 85 after it |

By a sampling profile, the 73 are roughly 31 of idle cost, 16 in the leader, 14 in replicas and 6 in gates.

**What stands in the way of 25.** An idle reducer takes 0.035 to 0.04 cores, a supervisor 0.03 and a ledger member 0.02. That profile is flat: 33 ticks a second, and the heartbeats, each on a cold cache. Only slower ticks would help, and they set how soon a failure is seen.
With 400,000 draws running, their ages cost about as much as their rows, since each is sent to three replicas each second. One clock for each worker might replace them. That was not tried.

A sweep of 5,000 jobs of 20 rollouts took 38 s for an ideal 15. The cores were full of submits, closes and reads of progress, and the leader was not the limit.

## The takeover

A reducer whose connection has closed loses its cells at once. Seconds until starts are back at 90% of ends, with 600 workers:

| The leader's node | Seconds | Most slots idle |
|---|---|---|
| Is killed | 0.70, 0.90, 0 (no dip), and 1.45 at full size | 1.7% |
| Is paused, with one reducer a node | 1.5 | 15% |
| Is paused, with four | 2.0, 2.25 | 36% |

Spare grants hide most of a kill. A pause first waits out 1 s of silence. With four reducers, those that share no partition with the leader take it for dead only after 1.4 to 1.9 s, which is probably the difference.

With 2,000 jobs and 5,000 workers, loading and greeting take the new leader about 3 s of processor time. These are the seconds to the first new starts, with 400,000 long draws running and two reducers a node:

| | Seconds |
|---|---|
| All jobs load at once | 3.1 |
| 64 at a time, the largest first (`dispatch/load_queue.py`) | 1.8 |
| A turn greets at most about 500 workers | 1.8, 0.6 |
| The cell sizes spare seats by the ages that it is told | 1.0 |

Starts were steady after 2 to 2.5 s in those last runs. The bound on a turn is not for speed: one long turn could pass for the leader's death, and its successor would meet the same crowd.
A run at 22,000 scores a second, before any of these, took 10.5 s on full cores. It was not repeated.

**A wrong guess.** Several runs stalled for 3 to 5 s, about 7 s after the first submit, and the leader was suspected. The stall went once the benchmark's team stopped using a thread for each job.

## Left to do

- A node that returns takes its tasks back, which is a second takeover.
- The cell is not told of a lengthened deadline. It gives no backlog for a forecast, and no running rollouts for a shard's explanation.
- An old worker's refusal is a 403, which `test_the_documented_roles_are_the_enforced_ones` will object to once the switch is on for good.
