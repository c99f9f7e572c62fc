# Rates, and what `RetryLater` slows

**The problem.** Against a service that takes 20 requests a second, 400 rollouts caused 3,209 refused requests in 0.15. A limit could only cap running rollouts, and each refused rollout waited alone.

These are single runs of `python -m benchmarks.hard refusals`, with two real workers of 32 slots. Every case took 0.97 to 1.04 times the ideal, so refusals never cost time, only requests.

| The job's limit | Before | After |
|---|---|---|
| None | 1,768 | 1,747 |
| 64 at once | 1,082 | 78 |
| 60 a second, which is too high | | 40 |
| 20 a second | | 0 |

In virtual time, with three seeds, a cap of 1,000 on 400 slots gave about 420. Of those, 380 were the first wave, which starts before anything is known.

## Who keeps the rate

| Option | Outcome |
|---|---|
| Lend each task a share of the rate, as slots are lent | Argued against. Ten tasks under one start a second would each need a clock, and would start together |
| A bucket in each worker | Argued against. It needs a share for each of thousands of workers |
| **The limit's keeper hands out single permits, with its answers** | Chosen. It needs no new message, and a lost answer only slows the limit |

## Grants that wait

A grant may wait on a full worker, and many can then start together.

| Option | Outcome |
|---|---|
| Grant only to idle slots | Argued against. Another job's spare grants leave no slot idle, so the job would starve |
| The worker denies a grant that has waited | Argued against. Each denial leaves a row, and wastes a permit |
| **A grant that waits keeps the place of its permit** | Chosen. Between a quarter of a second's and one second's worth may wait |

The price shows on a full fleet of long rollouts. With 100 workers of 16 slots and rollouts of 8 s, a limit of 20 reached 12, since each grant waits for a slot and then for a frame.
More room would fix that, and would allow a burst above the rate.

## Learning the rate

After a second in which over a tenth of the starts were refused, the rate becomes what the service took. It then grows by 4%, 8%, 16% and so on.
Halving was argued against: refusals arrive a frame late, so one overload would be punished several times, whereas the rate that was taken stays the same.

- A service that refuses over a tenth at random slows its limit for nothing. So a job that names no limit keeps the old rule of [5220](5220-copies-limits-and-seeded-jobs.md).
- Workers hand rollouts back by themselves too, as while a model loads. Those are marked, and slow nothing.

**What failed.** A limit with a rate never looked full, since each turn began with new permits. So its jobs did not say what they waited for.
