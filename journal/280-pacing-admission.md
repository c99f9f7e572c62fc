# Pacing admission at a rate that finds itself

## The problem

0.4.0 limited the weight of open jobs, and at twice capacity its accepted jobs waited 8.9 s at p50. A token bucket set by hand gave a p99 of
0.39 s. The difficulty in setting it automatically is lag: a job's work arrives 13 s after it is admitted, so a queue is news that comes too
late. The rate has to be predicted, and queues only correct it.

Busy time alone predicts badly. A reducer is about 75% busy at 80% of capacity and 91% at all of it, because small messages fill spare time.
So speed is (work done + 11 reports for each system call) / busy share, blended with a guess while the reducer is mostly idle.

## Designs

Three nodes on twelve cores unless it says otherwise, `clippool simulate surge` with about 20 s of calm, 2% of results audited, one run each.
A one-core cluster (100 workers) ran beside each.

1. **One bucket, which every replica pays into.** After any refusal it ran at a learnt share of its speed, at first 0.6. On separate 4-core
   machines a new cluster refused 1 to 10% of jobs for 15 to 20 s, at rates that it then held. It was never measured in a surge.
2. **Two rates.** Jobs get in freely up to the speed. Only past it does the safe rate apply, and the first replica of a partition lets in
   that partition's share of what the busiest replica finds safe. Heartbeats carry the rates. The safe rate stays a step ahead of the work done.
3. **The same, with a ceiling** of 7/8 of the speed, and two thirds of the rate while a replica is missing or catching up. The scrub slows
   twentyfold in a surge, and routine repairs wait. This is the one kept.

| Design | Load | Finished a second | Accepted p99 | Unanswered |
|---|---|---|---|---|
| 2, step 0.4 | 560 a second for 40 s | 12% refused, after queues of up to 5 s | | 1 |
| 2, step 0.4 | 5 x 520 for 45 s | 440 | 0.49 s | 0 |
| 2, step 0.4, one core | 5 x 40 for 45 s | 32 | 0.67 s | 0 |
| 2, step 0.55 | 500 a second for 50 s, new cluster | all, none refused | 0.55 s | 0 |
| 2, step 0.55, one core | 35 a second for 50 s, new cluster | all, none refused | 0.79 s | 0 |
| 2, step 0.55 | 5 x 500 for 120 s | 390 | collapsed after 60 s | 2,315 |
| 2, step 0.55, one core | 5 x 35 for 120 s | 30 | 1.09 s | 0 |
| 2, step 0.55 | 2 x 500 for 60 s, a node killed | 326 | queues of 16 s | 6,660 |
| 2, step 0.55, one core | 2 x 35 for 60 s, a node killed | 27 | queues of 5 s | 936 |
| 3 | 5 x 500 for 120 s | 476 | 0.79 s | 139 of 316,000 |
| 3, one core | 5 x 35 for 120 s | 35 | 0.89 s | 2 of 22,120 |
| 3 | 2 x 500 for 60 s, a node killed | 353 | 4.4 s | 210 |
| 3, one core | 2 x 35 for 60 s, a node killed | 31 | infinite, as unanswered submits count | 103 |

A submit is unanswered after about 1.9 s. In the runs with over 900 of them, and in design 3's at 5 x 500, a process of the load's workers was
too busy (97% for 5 s in the last), so those runs are not valid. Design 3 ran on a commit that also had cheaper reports, so not all of its
gain is its own, and 500 and 35, held for only 50 s on the earlier commit, may be under its capacity.

Without a fault, design 3 was normal 0.7 s after the surge (0.4 s on one core). With a node killed for 20 s it took 19.7 s (12.4 s). While the
node was dead, twelve cores took about 330 jobs a second with queues of at most 0.1 s, and were 80% busy. Queues of up to 3.5 s came when it
returned, since catching up competes with jobs that are already accepted.

## Wrong guesses

- That the step only sets how fast the rate climbs. The rate climbs for as long as queues are short, and they stay under 0.1 s until
  the work is about 0.92 of the speed. Ten seconds later one reducer's queue was 5 s. A surge of 45 s ended before that, and hid it.
- That a dead node is the hard part. On one core the queues came when it returned.

The ceiling was read from that one trace as 0.87. The unit test's model then finished 88 to 89% of its capacity, so the ceiling went to 0.875, and
short queues now discount small messages less (by the square).

## What is left

- No surge met every target: each left some submits unanswered, and a returning node breaks the p99 and the recovery time. Twice capacity with
  no fault was not run.
- A steady load a little over capacity but under the speed (560 against about 500) is refused only once queues have grown to seconds.
  That is the price of refusing nothing at capacity.
- A refusal takes two requests between reducers, since a repeat of an existing job must not get 429. At 2,050 refusals a second the measured
  speed fell from about 625 to 570 jobs a second, which is about 0.5 ms each.
- Late reports are not queued behind those on time.
- Short and mixed map phases were run only in the unit test's model.
