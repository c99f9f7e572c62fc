# Overload: five ways in which being busy made more work

> **Corrected later:** [the load's teams starved themselves](300-a-load-that-starved-itself.md). Unanswered submits in the long
> surges here may have been the load's. The wait of 10 s for accepted jobs was real.

## The problem

The first load test of the new core collapsed at 200 jobs a second on four cores, and later at 400 on twelve: p99 over 25 s,
and throughput at half of what a lighter load got. A count of messages by type, printed every 2 s beside the loop's
lag, showed each cause. Profiles did not: they were flat.

| Cause | Seen as | Fix | Effect |
|---|---|---|---|
| Replicas compared any job that was quiet for 60 ms, and took frames in flight for gaps | 1,000 to 2,000 `Copy` in 2 s, where 10 is normal | Compare a job only when it is overdue, or after 1 s of quiet plus four times the worst delay | 120 jobs a second on four cores went from a 5 s queue to p99 1.6 s |
| One turn of the loop read everything that had arrived | Turns of 2 to 6 s, so peers looked dead | A window of 2 MB in flight from each reducer | Turns under 0.8 s |
| The window's time-out grew with the queue behind it | A queue of 18 s at 30% CPU | Two signals: a peer's lag for time-outs, and its queue of jobs for takeovers | The idle stall went |
| Jobs were sealed at once, and waited seconds to be pooled. Their stragglers' reports came again and again, and each retry made the replicas pull | 3,500 `Copy` a second; 450 offered gave 180 | Seal at most 12 jobs ahead of the pooler. A doubt pulls only a later step. | On eight cores, 300 offered gave about 280, with a queue under 2 s |
| A late report decoded its job's result, and rewrote a compressed chunk | About 250 us each, 20 to a job, on three replicas | A 400-byte outline for each closed job, and an append with no numpy | 21 us to store one |

Each effect is one run, on a machine that others were using.

## Admission

| Option | Result |
|---|---|
| Cut the limit by half each second while the delay is high | The queue outlasts its cause, so the cut compounded from 3,500 jobs to the floor of 227, and took 20 s to grow back |
| Refuse everything while the delay is high | Not built: it leaves a hole in the load one map phase later |
| A rate of jobs, from the measured speed | Not built: 2,000 jobs with hour-long maps must get in at once, and a rate cannot tell them from a surge |
| **Cut once for each episode, by the share of a job's life spent waiting** | Kept. By Little's law, that share is just the excess. |

Growth had the opposite fault. Half of a job's cost comes when it closes, so delay stayed at 0.02 s while the limit grew
to over twice what the machine could clear. It now grows freely only up to 1.2 times what the reducer has lately
cleared in a lifetime, and past that only in proportion to idle time.

That rule alone failed a surge of five times: 81 and 85% of capacity finished, with queues of 8 to 14 s. Jobs that get in
together close together, a cut then leaves a hole, and the hole is refilled at once. `tests/protocol/test_admission.py` has the load in
virtual time, at 100, 200 and 300 jobs a second:

| Rule | Of capacity finished | Longest wait |
|---|---|---|
| Admissions paced near the limit, and no cut below what it has cleared | 0.84 to 0.90 | 1.6 to 11.6 s |
| And a busy reducer forgets its first limit, once it has cleared jobs | 0.88 to 0.90 | 1.9 to 2.3 s |
| And a cut leaves 5% more than that, or 10% | 0.96; 0.97 to 0.98 | 2.7; 2.3 s |
| And the limit stretches 1.2 times, not 1.25, and decays by 1% a second, not 3% (kept) | 0.97 to 0.98 | 1.7 s |

A refusal cost a quorum read, since an existing id is never refused. The replica that refuses has already voted
"unknown", so one more is asked, and that is often the asker itself.

## Fewer messages when busy

A reporter sent its next batch after 50 ms with no receipt, so longer rounds saved no messages. It now waits as long as its
receipts have lately taken, and a busy loop stretches its rounds up to 0.1 s. On 12 cores with nine reducers, 420 jobs a second went
from a 4 s queue to p99 0.53 s, one run each. Twelve reducers held 480 with p99 0.85 s before, and 0.53 s after. So the default is now one
reducer for each core.

## Wrong guess

We budgeted 9 ms of CPU for a job, from timings on one quiet core. With every core busy it is about 18 ms, plus the
messages: pooling alone went from 3.3 to 8 ms.
