# An unseen task with more open scores

**Problem.** If 1% of the rollouts have no score, nearly all in a few tasks, and each would have had the worst score, `compare` covered 92 to 93% (entry 2370).
A sample that missed the few tasks which crash whole shows little room and little spread at once. One job's interval allows for an unseen task at the end of the range, and a difference did not.

**Choice.** Each end's sampling error allows for one unseen task, by Gaffke's bound as for one job. That task lies c times as far out as open scores move any pair, and at most at the end of the range.
A comparison with no open score is as it was.

Coverage and median width of `compare`, on 200 tasks with 1% of the rollouts open. The first row has 1,500 jobs, and the others 150.

| c | 0 (before) | 1 | **2** | 3 | 5 | The end of the range |
|---|---|---|---|---|---|---|
| 20 costs, gathered | 92.9%, 0.0323 | 93.7%, 0.0327 | 96.5%, 0.0348 | 98.1%, 0.0361 | 99.3%, 0.0387 | 100%, 0.0489 |
| 20 costs, even | 0.0171 | 0.0177 | 0.0188 | 0.0201 | 0.0234 | 0.0469 |
| 4 costs, even | 0.0266 | 0.0277 | 0.0308 | 0.0347 | 0.0397 | 0.0497 |
| 20 passes, even | 0.0430 | 0.0432 | 0.0438 | 0.0448 | 0.0471 | 0.0595 |
| 4 passes, even | 0.0846 | 0.0855 | 0.0877 | 0.0909 | 0.0944 | 0.0944 |
| 1 pass | 0.1561 | 0.1605 | 0.1605 | 0.1605 | 0.1605 | 0.1605 |

The end of the range was the first idea, and it makes an interval up to 2.7 times as wide for a few scattered crashes. A c of 2 costs 2 to 16%.
On a seed that had not been looked at, it covered 97.4% of 2,000 jobs, with stand-ins and without (`python -m benchmarks.unknown_draws cost "x 20" 1% gathered --trials 2000 --seed 2941`).
