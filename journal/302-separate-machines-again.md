# Separate machines again: a relay's time-out, surges, and 987 workers

The machines are those of [190](190-scaling-partitions.md#method): 4 cores, TLS, three reducers, speeds that differ by up to 2.4 times, and
tunnels that take about a quarter of each. Each load had an 8-core machine.

## 48 nodes swamped themselves

At 2,400 jobs a second, 48 nodes left 4,417 submits unanswered. At 2,720, with tracing on, p50 was 6 s. Stalls began on dozens of reducers
in the same second, and their samples were resends and duplicates.

A relay counted as missed after 60 ms of silence. Its senders then sent their rows straight to the replicas in thin frames, and moved to its
neighbour, which stalled in turn. The wait is now 60 ms plus four times the smoothed round trip, as in TCP. On an idle cluster that adds little.

| 48 nodes, 30 s, one run each | p50 | Receipts, p50 and worst p99 | Unanswered | Refused |
|---|---|---|---|---|
| 2,400 a second, fixed wait | 0.62 s | 0.91, 4.2 s | 4,417 | 5.7% |
| 2,400, **with this change alone** | 0.28 s | 0.44, 1.1 s | 2 | 5.5% |
| 2,800, the same | 0.35 s | 0.52, 1.3 s | 95 | 10.6% |

The refusals came from the first design of [admission](280-pacing-admission.md), in each run's first 20 s. With that design, 16 clusters of three
refused 1.2% at 230 a second each, and four of twelve refused 5.8% at 800.

**The share of linear growth was not measured.** Our run of the later admission was void, since the machines began their timetables at different
times. The rows above, against 230 to 260 for three nodes, suggest 0.6 to 0.7 at 48, where the target is 0.8. One limit is known: a row enters or
leaves a node about 8.6 times in a large cluster, and 5 times in one of three. If tunnels cost by the byte, that alone allows about 0.84.
A large cluster also runs at the pace of its slowest machines.

## Capacity of three nodes

Holds of 60 s, which flatter. Each entry is one cluster's p99 in seconds.

| Build | Workers | At each rate |
|---|---|---|
| 0.3.0 | 1,000 | 130: 0.88, 0.74; 150: 0.97, 0.78; 170: 0.75, 1.06; 190: 1.9, 1.6, with submits unanswered |
| `c4f83db` | 1,000 | 210: 0.72, and one that refused 7% |
| `c4f83db` | 250 | 230: 0.38, and 0.40 with a starved load; 260: 0.36, 0.45; 290: refused 11 and 16% |

So it is about 1.3 times 0.3.0's here. With 1,000 workers there are 20,000 messages a second at any rate, and each pays for TLS and a tunnel.
Eight more runs at 230 to 320 were void, since their loads began up to 11 s late.

## Surges

`surge --capacity 260 --workers 250` for 120 s at `167992d`, three clusters each. † marks a starved load, whose run is not valid.

| Surge | Finished, of capacity | Accepted p99, s | Unanswered | Normal after, s |
|---|---|---|---|---|
| 2x | 99, 109, 111% | 0.62, 0.55, 0.53 | 3, 1, 1 | 0.8, 1.8, 5.7 |
| 5x | 93, 100†, 91%† | 0.61, 0.62, 0.76 | 6, 3, 91 | 0.7, 1.9, 1.3 |
| 2x, a node killed for 40 s | 63, 73, 65%† | 3.4, 1.3, 1.8 | 190, 116, 113 | 20, 20, 11 |
| 5x, the same | 60†, 59%†, and a collapse | over 1% unanswered | 1,566, 822 | 5, 20 |

In the collapse, almost no job was final from 150 s on, and the load gave no summary.

## 987 worker machines

`tenfold` at 200 jobs a second for 45 s, at `ef2865e`, on 12 nodes. Each of 987 workers had a machine of one core. A ledger member's machine was destroyed
about 39 s in, at the full rate. All 9,000 jobs were final, with **p99 0.24 s** and 0.76 s at worst. The longest receipt took 1.1 s. Every gate passed over all 988
parts, with 5% of results audited, and the load's sends were 1.2 ms late at p99. An earlier run, whose fault came after the peak, had p99 0.22 s.
