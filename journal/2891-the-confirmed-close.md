# The confirmed close

**Problem.** Of `staggered`'s p99 of 150 ms, 120 were the wait for reports in flight. The target is 60. [Entry 2571](2571-closing-once-the-senders-confirm.md) had a patch that reached 68 to 71 ms
for 13% more CPU, with no model and no tests. This entry replaces it. `docs/reference/closing.md` has the rules, and `proofs/drain.pml` the model.

## What changed from the patch

| Change | Why |
|---|---|
| A client answers once its reports are saved, and not once they are sent | The node need not follow batches, refusals or other connections. The model breaks with the other rule |
| While a check is open, sockets are read every 2 ms, and the job's reports go straight to their replicas | Neither waits for a round |
| One check is open at a time, and names each job by three bytes | A burst of closes shares a check, a silent client is not asked again, and no sender learns other teams' keys |
| The first replica keeps the budget, and charges the closes that it skips too | At `tenfold`'s rate it should ask nobody, where the patch would waste most polls. That was tested only in virtual time |
| It asks only after 5 ms | A worker may report just after its scheduler calls `close` |
| A job whose reports were coming quickly keeps the usual wait | Asking again until a poll brought nothing counted 641 of 900 reports in a staged run, since a poll is shorter than a round. In `staggered` the rule holds back 0.25% of jobs |
| A client that moves to another node is no newcomer, and one that leaves is doubted for only 0.5 s | See the second row below. We suppose that one move caused it, and did not see it again |

## Measured

`staggered --duration 20 --audit-share 0.03 --cluster-cpus 0-11` has 400 jobs, which is too few for a firm p99. The machine had 32 cores. Its host was often busy,
so each run has the seconds for which its cores waited. Every run passed its gates, and the 12 audited jobs of each counted all of the healthy workers' shards.

| | Cores waited, s | p50, ms | p99, ms | Receipts' p50, ms | CPU seconds per million reports |
|---|---|---|---|---|---|
| Before | 0.1, 0.1, 28 | 135, 135, 135 | 151, 148, 153 | 32, 30, 33 | 93, 91, 99 |
| Asking after 10 ms, with every move a doubt | 0.1, 0.4, 124 | 39, 47, 76 | 64, 144, 236 | 32, 33, 53 | 98, 108, 138 |
| **As released** | 0.2, 16, 53 | 34, 38, 40 | 56, 112, 207 | 32, 32, 36 | 95, 103, 117 |
| With `--close expect` | 35 | 28 | 104 | 33 | 105 |
| With rounds of 40 ms | 0.2 | 34 | 61 | 48 | 82 |
| With one reducer a node | 36 | 49 | 123 | 44 | 63 |

The first two rows took turns. The others ran later, and also have a home core for each reducer, which by itself saves about 6% of CPU in a steady load.
Against the patch's p50 of 45 ms, not waiting for rounds gains 6 ms even with 10 ms of delay. The shorter delay and the home cores gain 5 more.

**The target was met in the one quiet run, and missed in the two others.** Of those 1,200 jobs, 1,194 were confirmed. So their tail is the machine's stalls, and not the
old wait. Asking costs the service about 6% more CPU in the best pair of runs, and the senders 14 to 25%.

**What it cannot do.** The old wait also counted a lone report that was made up to about 100 ms after the `close`, or by a process that was not yet connected. No sender that can be asked
knows of such a report. So **the confirmed close can count fewer healthy reports than the old wait.** With `--linger-s 0.05`, workers keep reports from their reporters for up to 50 ms after
the `close`. Jobs of 2,000 shards then counted 99.98% of the healthy workers' shards in two runs, with every job audited, and 100% with no lingering. A search for capacity with jobs of 100 shards failed a gate, we suppose
for this reason. So jobs of under 800 shards now keep the old wait, which was added after the runs above. In larger ones, the rule on pace keeps the likely loss near 0.25% or less, and `expect` prevents it.

The gain also needs a map phase that tails off. With 100 workers and a map phase of 4 s, most jobs kept the old wait, at a p50 of 131 ms. We suppose that their last reports came too quickly.

In 200 seeded schedules, 1,712 confirmed closes waited for 1,051 held reports under faults, and missed none.

## Steady load: missed

`staggered --slow-share 0 --duration 10` had p99s of 31 and 33 ms in quiet runs, and 101 in another, against a target of 21. Its jobs close with all their shards, so nobody is asked.
The load itself sends a job's 600 batches 3 ms late at p50, and 10 ms at p99, and a job waits for its last one. Receipts come after 14 ms at p50 and 22 at p99, and the result at 24 ms at p50.
So the last receipt alone is at the target, before the seal's two syncs and the pooling.

| Tried, one run each | p50 and p99, ms | CPU |
|---|---|---|
| No pause before a batch | 32 and 71 | 74 |
| Gathering for 1 ms, in place of 4 | 37 and 43 | 69 |
| Two reducers a node, while the cores waited | 29 and 107 | 50 |

The first two are worse than the default's 24 ms and 57 s. We suppose that their extra batches use up the budget for frames, which starts the rounds.

## Wake-ups: missed

The target is 35 CPU seconds per million reports, and nothing was gained here. At this load a client's message carries about two reports. A read and a write for each, at 8.5 µs, are
about 4 s per million by arithmetic, and an earlier profile put all the work on them at 18 s. Peers' frames, the log and the event loop had another 45 s, which follow the number of reducers and of rounds.
The table has both levers. Longer rounds save 14%, but delay every receipt by half. One reducer a node saves a third, but leaves nine of the twelve cores unused in a burst. Neither is the default.
Gathering a light load on fewer reducers, and spreading it again as it grows, could keep both. That was not built.
