# The first draw to start counts

**Problem.** The scheduler assumed that a rollout repeats from its seed. Agents do not, and their length depends on their outcome. On real
nodes `hedge` gave 0.87 to 0.92 for a true 0.70, a quick suite got a slow one stopped as hung (0.586 for 0.500), and preemption gave 0.560 for 0.5.
Patches that guessed from timing had failed (entry 1292).

## The design

Each attempt keeps its draws and its losses, each with a start time. A shard's report is a pure function of those facts (`jobs/draws.py`):
the earliest start of each rollout counts, and every earlier loss is listed. Backups, `replicate`, reruns, a worker that comes back and a
voided worker need no rule of their own. Policies can only add attempts, or stop them as lost. Races, witnesses and three of the rules on hangs went.

| Choice | Rejected, by reasoning alone | Why |
|---|---|---|
| A start is the time of dealing plus the lengths of the attempt's earlier draws | The first start that is *heard of* | A finished attempt is told at once, so shards shorter than a heartbeat would race |
| A generator's backup reports its replay too | Trim the first attempt when the copy has finished | A copy gets ahead by quick outcomes, and just those would then count |
| A shard's rollouts stay on one worker where they can | Spread each shard over the fleet | Slow workers would show sooner, but a broken one would touch many shards a little, and escape conviction |
| The ledger keeps a count of each worker's running attempts | Save each start before it happens | A write for each attempt. The price is a count that is up to a second old, and names no shard |

## What failed, and what each repair gained

The world is 100 shards of 10 rollouts on 12 uneven workers, with one slow, a tenth of the draws preempted in waves, and failures 5 times as slow.

| Step | Bias in standard errors | Jobs |
|---|---|---|
| A wave had to exceed the rate of *all* recent deaths, so frequent waves hid each other and counted as crashes | +1.03 ± 0.13 | 8 |
| Only lone deaths set that rate | +0.32 ± 0.06 | 40 |
| A lost draw is aged up to its worker's likely death, and not its last heartbeat | +0.13 ± 0.07 | 24 |
| The same code on new seeds | 0.00 ± 0.03 | 200 |

The estimator's intervals changed between the first two rows. We had guessed that the age at the last heartbeat was right, since later
scores are lost too. But workers tell of each score at once, so silence means that the draw ran on.

- **One long task looked like a slow worker.** Its 20 draws passed the log-rank test, and futile backups cost 4.1% in a job with a tenth of its shards ten times as long.
  A cap on one shard's evidence, and no second backup behind a first that lags too, made that 2.0%.
- **Stopping a slow worker's draws erased the evidence against it.** They now stay in the test, as censored.
- **A worker's own streak of failures did not show an outage** when each worker ran one shard. The job's streak is needed too.
- **Under `replicate`, sound workers lived on copies,** so a quick liar took 112 of 150 shards and had nobody to be compared with. Copies are now rationed.
- **A new scheduler knew no speeds,** so it held a sound worker at its share and had no limit on a hang. It now reads them from saved reports.
- **Virtual time missed a check in `dispatch`** that refused a finished attempt with no record. Only real nodes showed it.
- **A declared score counted as a failure,** so a model that always timed out put every worker on trials.

## Results

`docs/internals/scheduling.md` has the figures in virtual time. On real nodes, the slow suite's result equalled its first draws' mean (0.453), and preemption gave 0.504 in
0.479 to 0.525. With 30% of failures raising, estimates were 6.5 and 10.2 standard errors off, and their intervals covered at 3.5 times the width.

## What it costs

- A generator whose worker turns slow late in its last shard ends up to 2 s later in a job of 22 s, since its running draw is awaited.
- A job that is not `seeded` waits for one slow draw that it cannot spare, and under `replicate` for a dead worker's lease.
- Probation replays only the job that convicted, so a mended worker whose job cannot be run needs `clear`.
