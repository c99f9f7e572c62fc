# Three wrong answers of the lab

[2090](2090-homes-hosts-and-a-matcher.md) and [2091](2091-what-a-draw-costs.md) left these unexplained. The lab's command is the one in 2090, with seed 445785873.

## An unlisted first draw

A second run failed the audit in the same way. An attempt was stopped as `slow_worker` on rollout 12. Before the order reached its worker, it finished that rollout and ran the next for 67 ms.
The scheduler ignored all news of a stopped attempt.

| Option | Outcome |
|---|---|
| List the next rollout at every stop | Not built. Nearly all of those draws never existed |
| Hold the rest of the range until the worker confirms | Not built. It adds over a second to each stop in a last wave |
| List the starts that later news shows | One of three seeds of a new test still failed: a rollout can also start between that news and its answer |
| **That, and a worker with an untold start tells of it before it forgets the attempt** | All pass |

Such a draw was given up before it began, so it is listed with the least age, and the estimator corrects nothing. It still goes unlisted if its rerun is counted before its worker is heard.

## Sound workers were stopped as slow

The shards that `scheduling_cluster cost 5 400` started twice had been taken for backups of starved workers. A log showed 1,219 draws stopped as `slow_worker`, and ages of 2.2 to 2.6 s among rollouts of 0.25 s.
A host ages a quiet draw up to its worker's last message, once that is past the 2 s for which news may wait. It took that time from when letters were *delivered*, at the matcher and then at the host.
So two queues made an earlier message look late enough, and the draw aged by 2 s at once. A poll for work, which carries no news, counted as well.

A `Tell` now carries its worker's clock, and ages are differences of that clock. By itself that took the repeats from 3,745 to 211, and the stops to 78, in one run each.
The rest had ages of 1.5 s or less in a sample. They may be real pauses of the load's processes, which was not confirmed. In virtual time, queues of 0.4 s gave an age of 2.4 s, and now give none above 0.4.

## The bias

The second run's shift was taken apart, using the load's log of what each draw would have scored.

| In standard errors, ± 0.1 for the total | Slow failures | Slow passes |
|---|---|---|
| False scores that counted | -0.17 | -0.20 |
| Reruns of `preempted` and `slow_worker` draws | +1.66 | -1.55 |
| The correction for age | -1.74 | +1.52 |
| Reruns of `crashed` and `unaccounted` draws, which only widen the interval | +0.16 | -0.13 |
| The rest | +0.03 | -0.06 |
| Total | -0.06 | -0.40 |

So the correction works: in each wave the median listed age was within 0.1 s of the truth. Two smaller shifts cancel in one kind of job and add up in the other.

The larger comes mostly from a worker that failed half its passes, had 172 false scores counted, and was never convicted. The test of workers ranks whole shards, and a rank says little however many rollouts are behind it.
A test on single rollouts would need its own proof of a fair deal, and was not built. It is a known issue, and the lab now prints this part of its bias.

## Two loosened checks

- `check_first_draws` excused all of a shard's rollouts after an `unaccounted` one. It now excuses only those of the same attempt, on a worker that died in a run that also lost a host. The tests still pass.
- The test of a new matcher's wave allowed any number of `unaccounted` draws. All 32 are `preempted`, and it now says so.

A bound on news for each rollout had also gone from 0.25 to 0.5. It is a cost, and measures 0.26.

## Afterwards

With these fixes and [2331](2331-closes-pauses-and-cost.md), one more run passed the audit in 44 of 44 jobs. Its biases were -0.02 and -0.25, of which false scores made -0.17 and -0.14. Nothing was done for the bias, so that is noise.
