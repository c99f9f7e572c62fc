# A new fleet's bias, and two hidden races

**Problem.** The README said that slow or half-broken workers had biased single runs on a new fleet by 0.3 to 0.4 standard errors. Those were two things. Two more bugs had no line.

## Slow workers: a real bias, behind a collapse

Three runs of `simulate stragglers` with all 40,000 rollouts at once had biases of -0.38, +0.23 and -0.42 ([2074](2074-the-nine-fleets.md), [2533](2533-the-fleets-of-agents-again.md)). A run's noise is 0.14, so that was not noise.
Running the last seed again, and the next one, took 68 s and 478 s where the ideal is 21. The job's host was at 100% of a core, and 66% of that was `give_up_overdue`.

Passes take 5 s there, and failures 15. Between the two, all 20,000 running draws are older than the 99th percentile of the finished ones. So the search for a draw that is not overdue visited them all, after every message.
Sweeps then took 10 s and more. A slow worker with no finished draw has only a least slowness, here 3.4 where the truth is 20. Its draws went on ageing until the sweep stopped them, and then passed for slow outcomes.

| Change | Before | After |
|---|---|---|
| A search that visits over 64 attempts is followed by a pause of 0.1 ms for each | 610,000 visits for 2,000 rollouts | Under 200,000 |
| The age of such a worker's n draws is at most the usual shortest of n | 8.9 s, if the stop comes 46 s late | Under 5 s, so they hide no quick outcome |

The late stop is forced in a test. The two real runs happened to show no bias, so the link from the collapse to the three earlier figures is an inference.
Doubling the least slowness, as 2074 did, only moved the point at which this goes wrong. The agents' fleet with seed 987290728 had a bias of +0.03 ± 0.02.

## A half-broken worker: the run was too short to catch it

`python -m benchmarks.scheduling_fleets broken 4`. Each worker in question makes half of its scores 0, and is never preempted.

| Jobs | Workers, and broken ones | Bias in four runs | Convicted after, in mean rollouts |
|---|---|---|---|
| 10 of 400 rollouts | 25, 1 | -0.16, -0.25, -0.13, -0.33 | Never. The last job closed after 7 to 9 |
| 24 of Zipf sizes | 25, 1 | -0.10, -0.04, -0.10, -0.05 | 10 to 13 |
| 200 of 120 | 64, 3 | -0.04, +0.04, +0.09, +0.06 | 14 to 23 |

The first row is the run of [2532](2532-lots-and-the-cost-of-a-wave.md). Its bias is just the worker's share of the scores, and it is real. All of those jobs' rollouts have started before the worker has finished enough to stand out.

| Option | Against it |
|---|---|
| Hold the results until the cross-check ends | About twice the ideal time, and many rollouts' lengths between the map phase and the result. Sound fleets have false alarms too |
| Void a suspect's draws with no check | After a false alarm, that drops low scores for being low |
| **List it as a limit** | Chosen. No test can find the worker in one such job. With ten, a bolder test than ours could, at the price of convicting workers for hard tasks |

## A worker's clock could overtake its news

A quiet attempt's age comes from its worker's clock, through the matcher ([2551](2551-what-hosts-cost-in-the-whole-lab.md)). If the news of a draw's end was lost or late, the attempt's next rollout seemed not to have started.
A copy that started it later, and ended quickly, then counted. That is a race between draws, and a test shows it.

Having homes hold the clock back until every host has answered would let one slow host silence a worker for all the others. Instead, only an attempt's own news now moves the earliest start of its later rollouts.
A quiet attempt that holds up a finished copy is asked to tell.

## A worker of 0.9 replaced saved rollouts with no trace

Its record was marked `retried` only if the same scheduler had heard the scores that it replaced. After a move or a `from_job` it was not. The shards that a leaving worker does not complete are those of its slow outcomes, so that was a bias.

Any record that replaces saved rollouts is now a rerun. That includes a `from_job` that adds rollouts to complete shards, where replacing them is fair: the scheduler cannot tell those from shards that were begun and left.
