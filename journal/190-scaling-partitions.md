# Scaling partitions to 48 nodes

> **Corrected later:** [the load's teams starved themselves](300-a-load-that-starved-itself.md). Submits that went unanswered in
> these runs may have been the load's, wherever a team had more than 2,000 jobs. Refusals were the service's.

## The problem

The targets are 0.9 of linear on 12 nodes and 0.8 on 48. **Both were missed: about 0.88 and 0.74**, at `bd71a0e`, in holds of
30 s. At first, 48 nodes failed at 70 jobs a second for each three, where separate clusters held about 115.

## Method

- 48 virtual machines of 4 cores, with TLS and the default three reducers, served every run. One Python loop took 68 to 209 ms
  on them. Their traffic passes through user-space tunnels, which took **about 1 of the 4 cores**, and 1.25 in the large cluster.
- Each three nodes brought one load, on an 8-core machine: `tenfold` with 250 workers at R jobs a second, as
  `benchmarks/scaling.py --show` prints it. The same 16 loads went to 16 clusters of 3, to 4 of 12, or to one of 48, in turn.
- Each run had new clusters. A hold of 30 s has 20 s at the full rate. That flatters capacity, and shows nothing about memory.
- p99 is over all the loads' jobs, and a job that was refused counts as infinite. The load waited 8 s for a result, not 60.
- 1 or 2% of results were audited. No gate but `final` failed in any run that gave a summary. **Most runs near the limit failed
  `final`**, since 0.1 to 0.9% of their jobs were refused or unanswered at submit. By the strict rule, they did not hold.
- † marks a run in which one load's summary was not ready in time. That load was a slow one, so its run looks better than it was.

## The figures

One run each, at `bd71a0e`.

| Nodes in a cluster | R | p50 | p99 | Not final | Receipts, p50 and p99 | Each cluster's p99 |
|---|---|---|---|---|---|---|
| 3 | 165 | 0.23 s | 1.17 s | 0.5% | 0.08, 0.44 s | 13 of 16 under 1 s; two refused 3 and 4% |
| 12 | 140 | 0.29 s | 0.98 s | 0.1% | 0.35, 0.91 s | 0.7, 0.8, 0.8 and 1.3 s |
| 48 | 115 | 0.29 s | 0.89 s | 0.1% | 0.48, 1.26 s | |
| 48 | 128 | 0.35 s | 1.26 s | 0.2% | 0.63, 1.45 s | |

So p99 passes 1 s near R = 160, 140 and 119, which is 1,900 jobs a second on 48 nodes. The 160 is an estimate, from this run
and those below. Either ratio could be off by 0.1. The median three-node cluster holds more, about 180, and against that the
ratios are 0.78 and 0.66: a large cluster runs at the pace of its slowest machines.

## Every earlier run

Each row has the changes of those above it, and whatever else had reached main by then. Holds were 20 or 22 s down to the
first `30e1ed3`, and then 30 s. From there on, the loads' starts were also spread over 4 s.

| Change | Nodes, R | p50, p99 | Note |
|---|---|---|---|
| None | 3, 70 | 0.21, 0.54 s; 0.21, 0.51 s | The second has the first relay's build, which 3 nodes do not use |
| | 3, 120 | 0.27, 1.18 s | With two reducers a node: 0.24, 0.94 s |
| | 48, 70 | 0.62, 5.0 s | Half the loads began late |
| | 48, 120 | collapsed | So did 100, with two reducers a node |
| Relays, even shares, fewer ledger polls | 48, 70 | 0.59, 3.3 s | |
| | 12, 100 | 0.45, 2.0 s | |
| A stall does not end a large cluster's rounds | 48, 70 | 0.35, 1.49 s | Half the loads began up to 1.2 s late |
| Relays do not retry; fewer pings and heartbeats | 48, 80 | 0.34, 1.37 s† | |
| | 12, 100 | 0.27, 1.24 s† | **With relays off: 0.41, 2.14 s†** |
| | 3, 130 | 0.26, 0.91 s† | |
| `30e1ed3`: nor a small cluster's; cheaper late reports | 3, 130 | 0.24, 0.85 s† | The median cluster's p99 was 0.86 s |
| | 12, 110 | 0.30, 1.34 s† | A run on 48 was void: our script began it 35 s late |
| One connection for each pair | 3, 130 | 0.22, 0.88 s† | The median cluster's was **0.57 s** |
| | 48, 95 | 0.36, 1.35 s | |
| Rounds of 45 ms, not 19 | 3, **160** | 0.25, 0.86 s† | Receipts at p50 went from 63 to 100 ms |
| Relays' rounds 30 ms longer | 48, 95 | 0.29, 1.12 s | |
| | 12, 110 | 0.24, 1.50 s | Two clusters had 0.6 to 0.8 s, and one refused 2% |
| Rounds stretch only when busy; native placing | 3, 190 | 0.28 s, infinite | 7 of 16 clusters under 1 s; two loads began late |
| | 12, 140 | 0.30, 1.38 s | |
| | 48, 120 | 0.40, 2.5 s | |
| The same, with no job of 100,000 shards | 48, 130 | 0.30, 0.80 s | 25 s; every gate passed |
| A seal exchanges only differences | 48, 115 | 0.29, **0.89 s** | The table above |

On one busy machine, `benchmarks/scaling.py` ran once, for 12 s at R = 30. Two clusters of 3 took 98 ms of CPU a job, with a p99
of 0.35 s. One of 6 took 90 ms, with 0.21 s. No capacity was measured there.

## What grew with the cluster

| What | On 9 reducers | On 144 | Now |
|---|---|---|---|
| Frames that a reducer sends in a round | 9 | 144 | 26, by [two hops](../src/clippool/reducer/relay.py) |
| Heartbeats that it gets in a second | 140 | 415 | 225: those that are not siblings take turns |
| etcd's busiest member, in cores | 0.12 | 0.38 | 0.25 to 0.31. Every reducer still polls the tokens each second |
| The fullest reducer's share, over the mean | 1.00 | 1.125 | 1.03: the 16 spare partitions had gone to neighbours |
| Connections of a reducer | 16 | 286 | 143 |
| Start, until every node is healthy | 8 s | 15 to 22 s | 12 to 15 s |

Longer rounds alone would also have cut the frames. But 86 ms was already near the 120 ms of quiet that ends a job's drain.

Three loops fed themselves, on three nodes too:

- **A stall looked like a lull.** The reducer then sent every 2 ms, as for a burst, which caused the next stall. A loaded node
  sent 300 such batches to 47 rounds.
- **Pings.** The SDK pinged whenever a receipt took 60 ms, so a slow node got twice the messages.
- **A relay that retried** one row of a sealed job held up some 40 workers' receipts. It now hands such rows back.

## What is left

- A row crosses the network four times in place of three, and the tunnels charge for that.
- **Receipts are slow in a large cluster near its limit.** A batch has rows for many replica sets, a relay answers its frame as
  a whole, and some set is always stalled. A relay could answer in parts.
- Jobs that share all their replicas with a closing job of 100,000 shards have the worst tail. At R = 120, 23% of them took over
  1 s, against 2.6% of those that share none. With the new seal, at 115, it was 2.6% and 0.3%.
- Shares are equal, whatever a machine's speed.

## Wrong guesses

- That the number of frames was the whole cause. The first relay gained nothing that we could see. Counting batches by kind then showed how often stalls ended the rounds.
- That CPU would show the limit. Three reducers took 1.8 cores at R = 70 and 2.1 at 120: rounds cost the same, whatever they hold.
- That 16 loads could start in the same instant. Their large jobs then closed together, on a third of the reducers at once.
