# Seeing the fleet without holding up its leader

**The problem.** Nothing said what was queued or where a rollout ran, so a fleet could not be scaled, and an idle fleet's page looked like a full one's.
The one read that existed, the list of workers, held the leader for 125 ms at the lab's size, and each open dashboard asks for it every 2 s.

## Where the counts come from

| Option | Why not |
|---|---|
| Counters that each turn keeps up | They cost every rollout something, and each new way for a draw to end must keep them right |
| The jobs' replicas | They know grants, but not starts, slots or what workers have |
| **One pass over the leader's columns, when asked** | Chosen. It costs nothing unused, and 6 ms for 400,000 draws |

`python -m benchmarks.fleet_reads` has 5,000 workers, 399,927 running rollouts and 2,000 jobs. These are ms of CPU in one piece, as the median and the worst of seven, on a shared machine.

| Read | Before | After |
|---|---|---|
| `/metrics` | | 5.8, 6.1 |
| `queue`, 1,000 jobs | | 7.3, 7.8 |
| `ps`, 1,000 rows | | 6.0, 6.1 |
| The time left | 2.7, 2.9 | 9.1, 9.2 |
| The list of workers | 125, 134 | 7.9, 8.2 for its longest slice |

Reading each worker's `has` is most of what `/metrics` costs: it took 2.1 ms without. Slices do not make that list cheaper in all. Most of its cost is each worker's speed, which reads every running draw at 15 slownesses.

A real cluster then carried the same fleet, of stand-in workers, with all of it on three cores. A probe of the leader's `/livez` waited at most 67 and 92 ms with no reader, and 56 to 76 ms beside three calls a second of each list.
It waited 151 ms beside peeks, which also pool their job on that node.

Unused, it adds two tests of an empty set to a turn, and one cached scan of the ledger every 5 s. `scheduler_turn 600 128 8 200`, in turn, took 20.8, 16.7 and 23.2 µs a rollout before, and 19.9, 18.4 and 18.3 after.

## Adding up over nodes

Each node could report the whole cluster, as `clippool_open_jobs` does. Then the obvious `sum` is three times too large, and every scrape asks every reducer. So a task is reported only by the node that leads it.
A new leader has no jobs at first, and its zeros would tell a scaler to stop the fleet. It reports nothing for 3 s, by when its predecessor has stopped, and then until it has its jobs and their workers, for 10 s at most.

Scaling on queued plus running rollouts is wrong under a limit: a job of 10,000 rollouts with `max_running=4` would hire 10,000 slots. So there is a count of *wanted* slots.
A named limit lends nothing to a task with no worker, which would keep that count at zero for good. So such jobs want one slot until they have a worker.

The chart's query was run on a real Prometheus that scraped three nodes. It gave 0 with no job, each pool's own queue with no worker, and no value with all nodes down.

## A drain is the leader's

| Option | Why not |
|---|---|
| Order that run of the worker to finish and exit | A supervisor starts it again, and it takes work on the machine that was to be emptied |
| Order every worker of that name to exit | A supervisor then restarts it for ever |
| A third kind of verdict | It would get gossip and backups for nothing, but every test of "is any worker barred" would have to leave it out |
| **The leader takes that name's slots for zero** | Chosen. Its spare grants are recalled by the rule that a SIGTERM already uses, so the protocol is unchanged |

A reducer reads the drained names before it votes, and so before it may lead.

## Wrong guesses

- Workers of one kind were taken to have the same `has`. A kind holds only the names that some job needs.
- The dashboard drew a partial answer as "0 of 0 slots in use". It now keeps what it last saw.
- That partial answer had a worse cause. A bug in the forecast, which only one order of job sizes reached, ended the leader's process. Reads of a scheduler are now contained, like its turns.
