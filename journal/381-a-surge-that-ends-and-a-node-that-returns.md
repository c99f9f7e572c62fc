# A surge that ends, and a node that returns

Every figure is from one run, with a trace compiled in. Those on one and three cores are from a shared host, whose speed moved by a third within a run.

## A surge kept itself going

A surge lasted until a second had passed with no refusal, and its rate is at most 7/8 of the speed. So one bad moment left a steady load above 7/8 refused for good.
Now refused jobs count against the speed too, and a surge lasts only while jobs are *offered* faster than that.

On twelve cores, `tenfold` at 650 a second then ran for 150 s with no refusal, at a p99 under 0.6 s, with reducers 94% busy. Other changes had made jobs cheaper too.
Then queues jumped to 5 s, and only after that were jobs refused. **So at 650 the service set the limit, and not the estimate.** Refusals ended 70 s later, under the same load.
That run had the old window, described below. We did not repeat the run at 570 of [303](303-the-final-runs.md).

## What went wrong at a node's return

| Cause | How we knew | Change |
|---|---|---|
| On a shared machine, the survivors took the dead node's cores for their own | With no cut, one core went from 44 to 78 jobs a second, and the return built queues of 12 s | A reducer counts only on its own part of the machine. The worst queue was then 0.27 s |
| A replica that votes in only some partitions turned down every other row in Python, and senders counted those votes row by row | 38% of that replica's samples, and 20% of each sender's. Queues of 2.6 s on three cores | It gets no rows until it can vote on them. With the cut below, the worst queue at the return was 0.18 s |
| Copies take a fifth of a donor, and a cut at the return comes 13 s too late | Queues of 1 to 2.5 s with no cut, before the row above | 15% is kept free while a replica is down. The old third also applied while it recovered, on top of the speed that copies had already lowered |
| **A batch held the 2 MB window for 0.12 s plus four times its slowest replica's lag** | On twelve cores, reports waited 1.8 s for the window while loops lagged 0.2 s. It grew to 12 s, work fell to a third, and most reducers had time to spare | A batch holds it for 0.12 s at most. No report then waited for it. `crowded` had a p99 of 0.19 and 0.49 s, against 0.26 and 0.53 on an earlier commit |

## Results

Twelve cores, `surge --capacity 615 --times 5 --kill`, each on a fresh machine except the second and third. The surge lasted 120 s in the first row, and 75 s in the others.
The capacity of 615 was assumed, and not held for 300 s. The window was 2 MB.

| Window is freed | Copies may take | Finished, of capacity | p99 | Unanswered | Worst queue | Normal after |
|---|---|---|---|---|---|---|
| By lag† | 20% | 67% | infinite | 6,863 | 11 s | 22 s |
| By lag†, and profiled at the return | 20% | 65% | infinite | 15,046 | 13 s | not in 15 s |
| By lag | 7%, and they wait up to 1 s while the donor's queue is over 40 ms | 76% | 0.95 s | 49 | 1.3 s | 6.5 s |
| **On time**†, on a host that was a tenth slower | **20%, falling with the donor's queue** | 66% | infinite | 7,521 | 6 s | not in 15 s |

† The load starved in the collapse, so the run is not valid. The last row is what we kept.

**No surge with a kill on twelve cores meets the targets.** Before the kill, the first run took 565 jobs a second, which is 92%, at a p99 of about 0.5 s.
Eight reducers can do nearly the work of twelve, but only at 95% busy, which leaves nothing for a return. In the last run, a survivor that led two
sets lagged 0.7 s while the node recovered, and its closes queued for 4 s.

Slower copies are the one change that avoided the collapse. The vote came back after 22 to 43 s, against about 20. We did not keep them: it was one run,
and at 7% a replica's vote no longer comes well before its last copies, which a test holds. They are the next thing to try, with the new window.

On one core at 5 x 42 with no fault, 35 jobs a second finished at a p99 of 0.59 s, with every submit answered. A second run, with twice the workers and a starved load,
left 87 unanswered. With a kill, 29 to 34 finished, at a p99 of 1.2 to 1.9 s, with 4 to 27 unanswered. That host did not hold a steady 38 a second.

## Wrong guesses, and what failed

- That the speed falls with the work because the estimate is wrong. On three cores it did not fall while the node was down. It fell when copies began.
  On twelve it does fall, from 590 to 520 thousand, and we have not separated the extra clients and refusals from the small messages.
- That the queue at a return was for the processor. We had only the sum of four queues until the last runs.
- Cutting the rate by up to a quarter as queues near 0.12 s, on one core. It cost 7 to 10% of the jobs. p99 went from 0.59 to 0.63 s with no fault, and from 1.9 to 0.62 s
  with a kill. One run each could not tell that from the host's noise, and it was not kept.

## What is left

- With one node down, the next slot leads two thirds of the jobs. Splitting them would free some of the busiest reducer, but old and new nodes would disagree on who proposes.
- Late reports still share frames with those on time, so they cannot be queued behind them.
- Short and mixed map phases have still run only in the unit test's model.
