# A needless close lost submits

**Problem.** In [3010](3010-failures-measured.md), a surge that lost a node left a few submits unanswered, all just after that node's start. We blamed the seven lags of a submit, and the new epoch.

**Method.** We logged each try of each submit at the client and at the reducers, and why each connection ended. Three reducers had three cores of a busy machine.
A node was killed and started two or three times in each surge.

## What the traces showed

Neither guess held. In a surge with three returns, no refusal took 0.6 s, and none of the slow submits that we read was restarted by an epoch. The slowest had been **refused at once, and the 429 never arrived**.

1. Under lag, a job's result can reach a team before the answer to its `close`. The team then cancels that call.
2. The SDK hung up, as it does for any change that is given up on, so that the change cannot undo a later call.
3. About 110 other calls were on that connection. All were sent again, and the answers on their way were lost. A repeated submit is no first try, so it could not be refused at the door.
4. The repeated waits found more results, which cancelled more closes. One client hung up six times in 1.5 s, and one submit was sent five times in 0.9 s.

These runs left no submit unanswered, since each such submit was accepted in the end. One that is refused in the end counts as unanswered. So the link to 3010's misses is inferred.

| Option | Verdict |
|---|---|
| Have the load wait for its closes | Not built. It changes the test, and a real team may cancel too |
| Send closes on a connection of their own | Not built. It doubles each team's connections, and closes would still cut each other off |
| Never hang up for a close | Unsafe. A late close could end the map phase that a `redo` has begun |
| **Do not hang up if the job's result has been seen since the close was sent** | Chosen. Such a close can change nothing |

With that, a surge with three returns had no such hang-up, and no unanswered submit. Its cores were shared with a run of the tests, and it finished only 48% of capacity, at a p99 of 1.7 s.

## Three other changes

None was timed by itself.

| What we saw | Change |
|---|---|
| A surge 6 s after a cluster's start gave a p99 of 5.6 s. The reducers had done little work, so they allowed the 250 jobs of an idle cluster's burst, on top of 360 whose reports were still to come | Work that was let in, and is not yet done, comes off that burst |
| After a return, the survivors' measured speed fell by 15 to 25%, with a map phase of work already let in. They had kept 5% free, and copies may take 15% | They keep free what the copies may take. In the admission model, that lets in 19% less than with no replica down |
| By reading: a submit that was declined for its old epoch was offered to the other replicas unchanged | It is made again for the new epoch at once |

A submit still takes as many turns. No message, vote or record changed, so the model in `proofs/` did not.

## The goal

**It is met in two runs of three.** `experiments/overload/side_by_side.py` ran on 32 quiet cores, with three reducers on three cores in each trial.
Four holds of 300 s ran at once. At 64, 72 and 80 jobs a second, p99 was 0.71, 0.79 and 1.20 s. At 90, 17% were refused. So capacity is 72, to within a ninth.
Three surges then ran at once, and all 36,716 results were exact.

| Finished | p99, s | Unanswered, of 46,656 | Normal after, s |
|---|---|---|---|
| 104% | 0.81 | 0 | 3.4 |
| 106% | 1.12 | 0 | **13.4** |
| 100% | 0.80 | 0 | 4.1 |

- The slowest jobs took 2.9, 2.4 and 1.9 s.
- More finished than in 3010, but that is no gain of these changes. Pooling became faster in between, and the machine was another. It also ran three trials during the surges, and four during the holds, so their capacity may have been over 72.
- The second run refused jobs for 10 s after the surge, and then one more. We kept only the first run's timeline. There, the returned node began to vote about 35 s after its start, just as the surge ended.
  It was still copying, its measured speed was a quarter under its siblings', and the slowest replica sets the pace. That is the likely cause, and it is not fixed.

`benchmarks/slow_node.py`, on four cores of a busy machine, had a p99 of 0.053, 0.058 and 0.047 s. The lost zone and the crowd were not run again.
