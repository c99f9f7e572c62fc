# What a draw costs the scheduler

**Problem.** Splitting the scheduler ([2090](2090-homes-hosts-and-a-matcher.md)) spread its work, and made none of it cheaper. Each running attempt also sent a heartbeat each second, which
in the lab is 400,000 for 20,000 scores.

Each column is one run of `clippool simulate lab --scale 0.06 --hold-s 28 --drain-s 0 --reducers 1 --keep-zone --seed 172617825`, under a profiler, on four cores
that the load shared. Both have quiet attempts, which came with the split and were not measured alone.

| About 1,550 draws a second | Quiet attempts | And the changes below |
|---|---|---|
| Workers' messages a second | 1,520 | 480 |
| Grants a second | 1,130 | 420 |
| Paces sent to the matcher, a second | 22,000 | 110 |
| The matcher's letters, of a core | 16.5% | 4.9% |
| All reducers, in cores | 2.71 | 2.16 |
| The workers, in cores | 0.71 | 0.48 |

The changes were measured together. Each of the first three rows follows from one of them.

- **Lazy attempts.** Their news waits for the worker's next message, and a sixteenth of its slots may wait with it.
- **Larger grants.** A job gets up to an eighth of a worker's slots in one turn.
- **Fewer paces.** In a fleet of over 100, a job sends a worker's pace only when its evidence has moved.
- A busy host gathers its offers for 0.25 s, turns pause for up to 10 ms, and a worker's SDK no longer pings during each ordinary call.

Later, a request for an attempt's tail went straight to that attempt. Until then it had the worker tell again of all of that job's attempts, which was 1,500 of
4,000 bare pieces of news a second.

What is left, as a share of the reducers' time: jobs' sweeps 18%, hearing news 13%, saving 9%, serving workers' calls 7%, dealing 4.5%.

**Holding back draws was wrong.** At first a quiet attempt told of its draws at most every 2 s. The lab's audit found 18 lost first draws that 5 of 45 results did not list:
their start had never been told. A further start is now told within 0.2 s, and the same seed passes. Only a job whose draws average under 0.5 s keeps the 2 s.

## Brief rollouts are still dearer than in 0.9.0

| `python -m benchmarks.scheduling_cluster`, with the load on the same four cores | 0.9.0 | Now |
|---|---|---|
| `cost 5 400`: shards a second, of 1,280 offered | 1,288 | 1,060; 1,123 before lazy attempts |
| Its CPU for a shard, in ms | 0.64 | 2.20; 2.01 |
| Its shards that were started twice | 0 | 806; 24 |
| `turnaround 4 60`: four jobs of 0.5 s shards, in s | 7.1 | 9.3 |
| Its small jobs, in ms | 28 | 41 |

The cores were full in the last column. The repeats were probably backups of starved workers: with half the workers there were 17, and in virtual time none. That was not confirmed.

The profile is flat. 0.9.0 heard one record and saved one row for a shard. Now the shard's start is saved first, and twenty draws are each heard, timed, counted and saved. Hearing once and saving
whole shards would leave about 1.4 ms by the profile, and give up durable scores, so it was not built. The cost does spread over reducers, where 0.9.0 stopped at 3,000 shards a second.

## Not tried

- 10,000 idle workers cost 0.75 cores over three reducers, for a poll every 2 s each, and another job's result then took 133 ms at p99. Longer polls would cut that, but a poll is also the proof that a worker lives.
- The garbage collector's young passes stall a busy reducer for 25 to 140 ms. Its threshold counts net allocations, so in a steady state the young generation grows large.
