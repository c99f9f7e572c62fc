# Where the record lives

**Problem.** Jobs close on many reducers, and each needs the doubts that follow from all the others' jobs, with no wait.

These options were reasoned, and only the last was built.

| Option | Against it |
|---|---|
| Every reducer sends its sums to every other | With 36 reducers and 5,000 workers, a round is 1,260 messages of 140 kB |
| Every reducer adds its sums to the ledger | The same bytes go through consensus, and the writers conflict |
| One keeper for the cluster | Hundreds of teams' reviews would fall on one reducer |
| **A keeper for each owner, which saves to the ledger and tells all reducers of a change** | A move loses the evidence since the last save |

**One record for each owner.** A record for each shared fleet would learn sooner. But a team's own scheduler or task can make any worker look bad, and would then
widen other teams' intervals and idle their workers.

**Doubts are not agreed on.** Fixing them when a job is accepted would keep all replicas alike, but a job that runs for hours would ignore what was learnt meanwhile.
So each replica uses what it knows, a seal fixes that, and the result stores the proposer's. A goal that was sealed on older doubts has its seal lifted, as after a late report.
A baseline is packed into the spec on acceptance, so its doubts are of that time.

## Cost

A job of 2,000 shards takes 0.2 to 0.3 ms to tally. A review takes 0.5 to 1 ms for 600 workers and 2 to 3 ms for 5,000, whose record is 300 kB. The reading adds about 0.2 ms
to the pooling of a job that has doubted workers.

`python -m benchmarks.record_cost` feeds 450 closed jobs a second to the real tallies and keepers, with no network. They took 0.22 cores with 1,000 workers and 12 reducers, and 0.42 with
5,000 and 36. Release 0.9.0 takes 10.6 cores at that rate, so that is 2% and 4%. A whole cluster was not run at that rate, since only three cores were free.

On three real nodes at 30 jobs a second, `py-spy` found 1.8% of the reducers' samples in tallies, 0.7% in the keeper and 0.3% in the reading. A first profile, which did not pause
the processes, said 5.2, 0.7 and 0.7%. The load generator was short of CPU in both. Tallies were then capped at 1.5% of a reducer's time, as reviews are at 2%.

With 36 real reducers and 5,000 workers (`python -m benchmarks.record_cluster`), 98% of a faulty tenth were doubted 1.7 s after the last of 20 jobs. The next job doubted all 500, and 63 sound ones.
So did one after a node was killed, with 72 sound ones.
