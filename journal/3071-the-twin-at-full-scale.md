# The lab's twin at full scale

**Question.** Do nine nodes take 20,000 single rollouts a second from 5,000 SDK reporters, through a lost zone, with right results and a p99 of 0.25 s? The cluster alone needs 36 cores, and this has never been run.

**Answer.** They hold the rate, and the results are right. They miss the latency.

**Method.** That of [2501](2501-the-whole-lab-on-many-machines.md), with eight teams. One run at `cf24ac38`: `--senders sdk --seed 30710 --hold-s 600 --drain-s 0 --processes 6`, in four parts.
The third zone's nodes were killed at 360.0 s. The machines were AMD EPYC of family 25. Five nodes had model 1 and four had model 17, and one Python loop took 57 to 101 ms on them.

| | Nine nodes | From 30 s after the loss |
|---|---|---|
| Jobs that closed | 1,615 | 2,171 |
| Their latency at p50, at p99 and at worst | 0.11, 0.37, 0.66 s | 0.27, 1.30, 3.79 s |
| Cores of a node's four reducers | 2.2 | 2.5 |
| Their time for each score | 0.89 ms | 0.68 ms |
| Mean lag of an event loop | 2 ms | 9 ms |
| Cores that other machines took from a node's six: the mean and the most | 0.4, 2.0 | 0.6, 1.8 |
| The largest reducer | 351 MB | 529 MB |

The hold had 21,872 scores a second, and every job that was due 5 s before its end had closed. All 4,084 results passed the audit. Their p99 was 1.0 s, as was that of the 30 s after the loss.
Receipts took 0.13 s at p50, 0.76 s at p99 and 11.5 s at worst. Bias was -0.03 and -0.06, and the intervals covered 97.6% and 96.9%, at widths of 1.04 and 1.09.

The worst latencies belong to large jobs: the six over 3 s had 46,000 to 135,000 rollouts. We did not profile them. The largest jobs never closed, so a drained run may have worse ones.

**Two gates failed, so the run does not count by the lab's own rule.**

- `final`: with no drain, 2,003 jobs were open at the end. The last read of 276 of them got no answer in its 2 s, when all 2,003 were read and cancelled at once.
- `load`: one machine's six processes were 99% busy in their worst 5 s. They used 0.4 of a core on average, and were 0.07 s late at p99. The other machines' were at most 75% busy.

It took 21 core-hours. `--senders http` has not run at this scale.
