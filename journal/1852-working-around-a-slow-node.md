# Working around a slow node

**Problem.** With one node of three at 5% of a core, p99 was 22 to 27 s in an independent test by a model. With that node stopped it was 0.04 s. Every time-out grew with the lag that the slow
node itself reported. So it stayed live, kept its third of the submits and closes, and admitted jobs at its own speed.

| Option | Verdict |
|---|---|
| Cap the time-outs | Not built. A cluster that is busy everywhere needs them to grow, or it sends everything twice |
| Treat a slow reducer as dead | Not built. With another node down, its vote is the quorum |
| Each reducer judges its peers | Not built. They would disagree on who proposes, and on who schedules a task |
| **A reducer compares its lag with its peers', and says in its heartbeats that it is slow** | All agree. It only goes last, and still votes |

This changes who tries first, and for how long others wait. The model in `proofs/` has neither clocks nor an order of proposers to change, and no vote, record or quorum is different.

## What we got wrong first

Each of these showed in the seeded simulation, with a reducer that stalls for half of the time. The first version already gave a p99 of 0.026 s on real processes, so they would have been missed there.

- **It compared itself with live peers.** After a long stall its peers have timed it out, so it had none, and never said that it was slow. It now counts those that are not lost.
- **The flag fell between stalls.** It now holds for 1.5 s. We took this for the cause of the remaining slow jobs, and by itself it mended none of them.
- **"Not yet" from a sound replica meant a wait for the slow one.** A report can overtake its job's decision. Asking again takes milliseconds, so the first four tries do that. Later ones wait, since a
  replica with a low disk goes on refusing. This mended the other five failing cases.

A run with 200 jobs on 1,024 slots found one more. **A busy scheduler chased itself round the cluster:** it made its reducer slow, was moved for that, and made the next one slow, seven times in a minute.
So schedulers and a load balancer's clients now leave only a reducer that got under a fifth of a core while it lagged. One that lags from its own work only sheds submits, closes and the SDK's clients. On crowded cores that
can still misjudge, so a reducer that is slow again within ten minutes keeps its schedulers.

## Results

`python benchmarks/slow_node.py`: 20 jobs of 2,000 shards a second, timed from submit to result, on four cores with the load. Every result was compared with `clippool.pool`.

| Case | Jobs | p99 | Worst |
|---|---|---|---|
| 5%, with the flag never sent | 605 | 7.57 s | 8.49 s |
| 5%, n3, in periods of 0.1, 0.5 and 1 s | 1,209 | 0.035 s | 0.25 s |
| The same for n1, which is the relay | 1,208 | 0.026 s | 0.93 s |
| n2, in periods of 1, 0.02 and 0.3 s | 1,231 | 0.034 s | 0.22 s |
| 5% of each 3 s | 301 | 0.030 s | 0.23 s |
| 20% of each 0.05 s | 308 | 0.177 s | 0.22 s |
| 50% of each 0.1 s | 304 | 0.072 s | 0.08 s |
| 5%, of four nodes with two reducers each | 308 | 0.042 s | 0.47 s |

## A cluster that is overloaded everywhere

`clippool simulate surge --times 3 --workers 100 --surge-s 30 --calm-s 8 --reducers 1`, alternately before and after, on a machine whose other cores were busy.

| Three nodes on | Finished a second, before | After | Accepted jobs' p99, before | After |
|---|---|---|---|---|
| Two cores, offered 135 a second | 70, 84, 79 | 77, 76, 85 | 0.85, 1.09, 1.43 s | 1.08, 2.02, 0.99 s |
| One core, offered 90 | 26, 21 | 28, 18 | 31 and 195 submits unanswered | 58 and 388 |

We logged the flag in four of those five runs, the two worst among them, and no reducer ever raised it. So we take the differences for noise, but these runs are too few to show a small loss.

## One cut link

Each end of a cut link took the other for dead, and if both were first in their own view, each planned a layout without the other. Now a node that a peer still hears does not count as silent. From 25 to 45 s after
a cut there were no plans, against 129 to 193 in that independent test. The price is that a node which only some peers can reach keeps its partitions, until it is mended or drained.

**Tests:** `tests/reducer/test_slow_node.py` and `test_cut_links.py`.
