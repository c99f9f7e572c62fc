# Where 0.10 spent the CPU that 0.9 did not

**Problem.** 0.10.0 cost 15 to 22% more CPU than 0.9.0 on every load, and nobody had looked for the cause.

**Method.** A timer on CPU time sampled each reducer's and supervisor's stack, with both releases under the same load on three cores of a busy machine.
Suspects were then wrapped with a timer of the thread's CPU. These are single runs, and like runs differ by about 10%.

## There were two causes

**Under a heavy load, it was many small features.** `tenfold` at 60 jobs a second took 46.1 ms of the reducers' time for each job, against 42.0.

| New in 0.10 | ms a job | Done | Its gain alone |
|---|---|---|---|
| Pooling's new rules | 0.8 | Nothing here | |
| Two audit lines | 0.6 | No look-up of caller, thread or process, and one JSON encoder | 0.51 to 0.42 |
| Counting the collector's young objects ten times a second | 0.5 | Count only after 50 ms of CPU | Nothing on a busy reducer. See below for an idle one |
| Tallying the workers' record | 0.5 | Nothing. It is capped at 1.5% | |
| Looking for short reports in every frame, while any large job is open | 0.5 | The native pass says whether there is one | `Tables.place` less its native part: 0.94 to 0.52 |
| Sizing every unarchived job's provenance at each tick | 0.35 | Size it once | 0.35 to 0.19 |

Two older costs fell too. Outranked reports are filed without numpy, which took `_settle` from 0.88 to 0.76. A table is weighed for thinning only when a slice is full,
which took that from 0.26 to 0.02. Together these are 1.0 ms of 40.

**Under a light load, it was the ledger.** At 8 jobs a second, the three supervisors took 32 ms for each job, against 8. Since 0.10, all of etcd's traffic passes through
its supervisor, which checks callers' names, and reads the end of etcd's log before each message. The workers' record was also written up to once a second.
Each write makes every reducer read again the four keys that it follows, from two members. A call costs a reducer about 3.4 ms, mostly in gRPC's threads.

| Change | Its gain |
|---|---|
| Read 8 bytes to see that etcd's log has not grown; turn off gRPC's bandwidth pings; poll for bans half as often | Only together, side by side and idle: a supervisor from 63 and 56 ms a second to 45 and 51. A reducer from 57 and 62 to 54 and 59 |
| Write a record at most once in a third of a second for each reducer | Not measured alone. With 12 reducers, a quarter of the writes at most |

uvloop might save supervisors more. It was not tried, since it forks to start a child, and gRPC's threads are running by then.

## Idle reducers

A report of 0.3 of a core for each came from a faulty meter. It is about 0.065. The timers found no large item:

| ms a second, of 87 with the timers, among 18 reducers with TLS | |
|---|---|
| Making, sending and reading heartbeats | 25 |
| The event loop's own wake-ups, and the timers | 23 |
| The rest of the tick, and 25 other periodic tasks | 21 |
| Four calls to the ledger | 12 |
| Counting young objects | 6 |

Siblings now exchange heartbeats at every other tick, once the cluster has format 9. Silence counts from one tick after a heartbeat, so a stall has the same slack,
and a pause or a cut is noticed up to 30 ms later. With the rarer count and a cached list of slots, nine reducers went from 79 and 71 ms a second to 65 and 57, side by side.

**What failed.** The first version skipped every odd tick. A reducer that stalls for 0.5 s at a time may get only one tick between stalls, and so stayed silent.
`test_slow_node.py` caught that only after it had landed. A late tick now always sends a heartbeat.

**Passed over.** Reducers with no open job could tick far less often. That would help only a cluster with no work, and would need a way to wake peers before they are timed.
