# Four wrong answers of the scheduler

## Draws that a lost worker never told of

A slot starts its next rollout without asking. If its worker is lost before it says so, that first draw is rerun and not listed. We had argued that this is fair, and never measured it.
Each row is 240 jobs of 2,000 rollouts, from `python -m benchmarks.untold_draws 40`. Failures take five times as long. Shifts are in standard errors.

| Fault, and a draw's mean length | Unlisted | Their shift | The result's bias | Covers | Width | Width if all that may have begun were unknown |
|---|---|---|---|---|---|---|
| Waves, 0.25 s | 1.9% | +0.04 ± 0.01 | -0.04 ± 0.02 | 98.8% | 1.00 | 2.4 |
| Waves, 3 s | 0.1% | 0.00 | -0.02 ± 0.01 | 99.6% | 1.01 | 4.3 |
| Cut off for 5 to 10 s, 0.25 s | 4.4% | +0.03 ± 0.02 | -0.01 ± 0.02 | 99.2% | 1.02 | 2.0 |
| Cut off, 3 s | 0.2% | 0.00 | +0.04 ± 0.01 | 99.2% | 1.01 | 4.1 |
| One draw in 1,000 fails and kills its worker at once, 0.25 s | 2.0% | +0.10 ± 0.01 | +0.07 ± 0.02 | 99.6% | 1.05 | 2.6 |
| The same, 3 s | 0.1% | +0.06 | +0.07 ± 0.01 | 99.2% | 1.04 | 2.3 |
| The same, a generator, 0.25 s | 2.1% | +0.06 ± 0.01 | +0.07 ± 0.02 | 100% | 1.05 | 2.9 |

The last column adds those rollouts' share to the width, and was not run through the estimator. The first row's shift is three errors from 0. Part of it is that a rerun which is itself preempted
becomes listed, which leaves the quick ones in this column. We did not show that this is all of it.

A killer is not listed, but another draw of its worker is unknown in its place. That failed if the worker had only replays of the job, so now one of those is blamed.
Still, 18 of 1,458 killers had no unknown draw, probably because three deaths within 3 s pass for a wave. Asking before each start would close the gap, at a round trip and a sync for each rollout,
and would stop a fleet during any failover. It was not built, and this is now a stated limit.

## A native library takes SIGTERM

| Option | Why not |
|---|---|
| Put our handler back after each rollout | A library that is imported in a rollout has it for the rest of that one |
| Block the signal, and read it with `sigpending` | Subprocesses inherit the mask, and would no longer end |
| A child of the task's process that dies of the signal | Its death comes late on a busy machine, and a task that ends all its children would lose every score |
| **One child of the worker that blocks the signal, and is asked before each score counts** | Chosen. It misses a signal that goes to the task's process group alone |

## A list replaced saved rollouts

Taking the list's last scores for the added rollouts looks right, but a list may be in the order of finishing. So the worker shuffles it by the job's seed, and tells of it as draws that started together.
A lost list makes the added rollouts unknown, since its age is not that of one rollout.

## Sound workers were stopped as slow

[2330](2330-three-wrong-answers-of-the-lab.md) guessed at pauses of the load. A log of `scheduling_cluster cost 5 400` showed workers with a slowness of 4.8 whose finished draws were all usual.

- When an order ended an attempt's laziness, its worker still kept the draws that were waiting for up to 2 s. The host took its silence for one long draw. One run had 3,272 such false ages, and a longer one now has 12.
- Six draws at 0.4 to 0.7 s, among draws of 0.25 s, were enough evidence. One short pause of a machine gives that. A second is now excused. Taking it from each pair of worker and shard failed when a
  shard's rollouts ran at once, and taking it from each attempt hid a worker whose shards are brief. For a finished draw it is spread over the worker's time in the job.

Two runs had 65 and 14 stops before, and two of 100 and 150 s had none after.

## A new job's draws passed for brief

`clippool simulate lab --scale 0.005 --rollout-s 2 --hold-s 12 --seed 670811455` failed its audit with 26 hidden first draws. A job's first draws to end are its briefest, so their mean was under 0.5 s,
and its slots told of starts only every 2 s. The mean is now believed once two draws have ended for each slot.
