# A scheduler in columns

## The problem

0.15 spends 1,250 to 1,890 µs on a rollout, as Python objects in a home, a matcher and a host. A task's leader
has to carry 5,000 workers, 400,000 running draws and 20,000 scores a second on a part of one core, and must
keep nothing that the jobs' tables and the workers cannot tell it again.

## What was chosen

- **One open draw for each rollout.** A rollout's past (failures, deaths, its next number) rides on that draw's
  row, so there is no column by rollout. A loaded rollout may have several open draws. Each is then awaited,
  and only the last has a rerun.
- **One pool of draws, and a map from seats to it.** Seats as rows would need a second table for the draws that
  a job lists before their worker's `Hello`, and could not grow for brief draws.
- **A gap, a takeover and a reload are one join** of what workers claim with what tables list. A seat keeps
  its score as bytes until that is saved, so a reload needs no second retelling.
- **A stop of an unknown seat waits for a write.** Otherwise a fenced leader stops a later leader's draws, and
  the next `Hello` denies draws that ran. The write is an age of no draw.
- **A loss is saved before its stop is sent.** Its age is that of the last frame, and a later score is dropped.

## What each change gained

`python -m benchmarks.cell_turn`: the lab, with turns of 20 ms. The machine's 32 cores had a load of 30 to 95,
and no figure is from a quiet one. Rows are single runs, so changes that were made together share a row.

| Version | µs a rollout | Adding 2,000 jobs | Taking over 466,000 draws |
|---|---|---|---|
| Each turn scans five columns of bytes, and decks are shuffled whole | 19.8 | 0.98 s | 2.2 s |
| Shortlists, lazy decks, a filter before the recall's sort, answers cut by worker, tokens by their last bits | 11.3 | 0.05 s | 1.5 s |
| With goals, hasty workers and evidence, and a cheaper `Hello`. | 14.5 | 0.05 s | 1.3 s |

By the profile, the scans had cost 1.6 µs, the recall's sort 2.8, and building objects for answers and tokens 1.7.
The final code took 17.1 and 21.9 µs at loads of 43 and 114, or 12.3 and 13.5 with turns of 80 ms, and 1.9 to
2.3 s to take over. Adding the jobs, whose code had hardly changed, was also twice as slow in those runs.
**The aim of 8 µs was missed in every run.** The profile is now flat. A turn with work costs about 1 ms whatever its
size, which is 2.5 µs here. Gathers from the pool take 2.8, since each rollout's age is read and sent 20 times.
A C pass over a frame's seats would be the next step. An idle cell's turn takes 0.1 to 0.2 µs.

Spare seats are `lead × rate + 2.5 deviations`, or 1.25 times a recent frame's ends. They are 16% of the lab's
slots, of which 100.0% ran.

## What failed

- An answer waited 50 ms from the *latest* frame for saves. With a beat of 50 ms and a slow store, none was sent.
- Any large silence got a lease of 8 s, for lost gates. That slowed every small wave. Only a silent gate's does now.
- A worker's streak counted only first failures. On real processes, a broken worker that was idle got only
  reruns, and used up 32 sound rollouts' attempts. Counting reruns alone would never give up bad rollouts, so a
  last failure awaits the worker's trial. With trials of any rollout, 40 bad ones in 200 ran 271 times. With
  trials of one that has scored, 120 to 155 times, where 120 is the least.
- Goals are foreseen from the cell's own sums, which know nothing of workers. On three workers the replicas'
  interval was up to 29% wider than 1.96 standard errors, and seven of twelve jobs waited 5 s for a close that
  did not come. The wait is 1 s now. The replicas' own look would be a better adviser.

## What is not built

| Missing | Where it would go |
|---|---|
| Shard functions, `parity`, `replicate`, named limits, jobs of over 2,000,000 or of uneven shards | `loading.refusal_of` refuses them. Copies need a count of open draws by rollout |
| Races and checks of `seeded`, copies for a missed beat or a likely hang | The same count. Such jobs run, and list their lost draws |
| Counted work for slow workers while a queue would outlast it | `Dealer.deal` |
| Trials and handed-back draws in `rollouts_run` | Trials have no rows. Each `RetryLater` leaves a denied row for good |
| `unvouched_workers`, and "may be hung" in progress | `Changes` has no notes |
| The overdue rule's error between tasks | It uses that of independent rollouts, which is smaller, so jobs wait longer |
| Excused failures after a reload | Rows do not say, so a rollout may be left with one try |

Issue 72's `needs` and versions are fields of `Terms` and `Traits`. An affinity is one more key of
`Dealer._pools`. A budget or a rate caps `Dealer.supply`, as `max_running` does.
