# The time left

**The problem.** A job that would wait an hour for its deadline showed "about 1 s". The forecast added one mean draw to the queue, even when nothing was left to run.
To see what else was wrong, `python -m tests.scheduler.test_time_left` runs nine loads on the real scheduler in virtual time, with queues, priorities, other teams and limits.
It takes 20 even moments of each job, for three seeds. A time is *wrong* if it is off by both twofold and 3 s.

| Lengths | Before: given | wrong | After: given | wrong |
|---|---|---|---|---|
| Even | 82% | 39% | 74% | 0.3% |
| Exponential | 95% | 40% | 50% | 2% |
| Lognormal, σ = 1.2 | 91% | 48% | 22% | 4% |
| Pareto, α = 1.3 | 85% | 50% | 23% | 6% |

All shares are of all moments. So under Pareto's tail, a quarter of the few times that are given are still wrong: a sample seldom holds the draw that will decide.
The rules were tuned on these loads with other seeds. The jobs have only 32 to 600 rollouts, so the tail is a large part of each.

The old forecast ran long with even lengths, since its mean counted unfinished draws' time, and was four times short under `max_running`. It knew nothing of tails.

## The design

The time until a job's last rollout is dealt is the work that goes before it, over the slots that can do it, by the rules of `shares`. Each job's mean length is Kaplan and Meier's, since its finished draws are its quick ones.
The tail is the median of the last end, from the same curve. No time is given if the work is uncertain by 30%, or the tail's 10th or 90th percentile would halve or double it.

| Past the oldest draw, the curve goes on as | Result |
|---|---|
| Pareto's | Seldom wrong, but with exponential lengths a lone job got a time at only 30% of its moments |
| Weibull's | Under Pareto's tail, 14 of the 25 times given in four loads were wrong |
| **Weibull's, and no time if Pareto's would be far longer** | Chosen |

Running the real `Shares.split` forward on a copy would have been exact about order. It was not built: it needs tens of deals for each peek.

## What it does not tell

A job whose groups wait for different workers gets no time until all of it has started. In a sweep of affinities, only a job whose checkpoint is loaded gets one, and not once the last checkpoints are being shared.
