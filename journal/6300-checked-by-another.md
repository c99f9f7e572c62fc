# Checked by another

## The bug

An independent test of sweeps, run by a model, showed it in eight scripts (`vetting-*`). With an `affinity`, one worker ran a checkpoint alone.
If it failed every draw, the job was final at 0.00 [0.00, 0.07] for a truth of 0.70. Vetting compared a worker only now and then, and never in a fleet of two,
under a low `max_running` or with tiny checkpoints. Even with no affinity, one worker of two that failed a quarter of its passes made half of the intervals miss.

The cause is that every defence was a test. A gap too small to prove moves a mean by two standard errors, and a worker can break just after it is proven.

## The rule

1. No worker supplies over half of a job, of a set of needs or of a goal's look, while another could (`scheduler/halves.py`).
2. Each margin grows by what any one worker has moved the mean, with no test (`pooling/one_worker.py`).
3. Halves that disagree make both workers suspects, and a third replays the job with them (`scheduler/disputes.py`).
4. A worker with over three quarters is named in `unchecked_workers`.

Vetting, peers and their waits are deleted. The tests are `tests/scheduler/test_halves.py`, `test_disputes.py` and `tests/pooling/test_one_worker.py`.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| The margin | *m* + *b* for few workers, fading to √(*m*² + (1.7*b*)²) for many | On paper, holding each leave-one-out interval whole is 1.75 times as wide on two workers, and *m* + *b* is 1.22 times as wide on twenty |
| Counting who supplied what | Forty counters a job, by the digits of a name's hash | A table of pairs costs a merge each turn. One majority counter blocks the wrong worker near a job's end |
| A new leader's counts | From the sample of 128 first scores that it already reads | Exact counts need a new message. The sample can be off by about 4% of what has scored |
| A grant past the half | It is queued, as a rerun is | Choosing cards for each worker would have touched decks, piles, runs and copies |
| Comparisons | Each job's scores less what the other's foretell, for a worker in either job or both | Adding each job's own room keeps the tasks' variance, which pairing removes |
| The third worker | The existing replays, with three workers taken off their work | A cap of a third for a suspect's jobs needs two barred workers a job |
| Several teams | A claim that is owed its second half comes before other teams' claims | By shares alone, a team with one worker begins every checkpoint and ends none |
| The upgrade | A job accepted in format 14 is pooled as version 14, by old and new nodes alike | |

## What failed on the way

- A barred worker was dealt first, took the seat for a copy that it could not run, and so starved every hedge. Barred workers now come last.
- A dead worker's stand-ins all went to the worker that had the other half, which then had the whole job.
- Grants were recalled for a barred worker's idle slots, and granted again, over and over.
- An instant worker made the others look far slower, and so was let past its half.
- Taking the second worker of a pair for a claim that had nobody cost a third load. It now needs a claim that is owed, or much smaller.
- After a broken worker's conviction, two sound ones were checked on scores that all tied, for 512 sets, with the fleet stopped. Such a check now ends after 32.

## What it costs

One worker fails a tenth to all of its passes, in 1,000 jobs of 12 to 4,000 rollouts for each fleet (`python -m benchmarks.one_worker jobs 100000 1000`). Widths are with sound workers, over version 14's.

| Workers | Held, version 14 | Held | With the worst of the four faults | Median width |
|---|---|---|---|---|
| 2 | 89.6% | 98.3% | 97.4% | 1.26 |
| 3 | 91.5% | 98.5% | 98.2% | 1.27 |
| 4 | 92.5% | 98.7% | 98.0% | 1.20 |
| 8 | 94.7% | 97.7% | 95.8% | 1.10 |
| 20 | 96.4% | 97.8% | 96.3% | 1.04 |
| 64 | 96.1% | 96.5% | 95.1% | 1.02 |
| 600 | 98.0% | 98.0% | 96.9% | 1.00 |

Paired comparisons held in 96.5% to 99.6% of 1,000 seeds, and were 1.42 times as wide on two workers, 1.38 on three and 1.07 on twenty.
In 200 seeds, groups held in 98% or more and goals in 96% or more. Pooling takes 1.3 to 1.6 times the CPU: 0.6 to 1 ms more for 100 rollouts, and 10 ms more for 200,000.

The worst bias is one of about two standard errors: on two workers and 1,000 single rollouts it left 92.8% of 400 seeds.
In 60 random sweeps on the real scheduler, in virtual time, no worker had over 0.6 of a job, and no sound one was convicted. The intervals held in 134 of the 135 jobs that counted a broken worker.
Sound fleets made 2.4 loads for each checkpoint, in sweeps of two or six (`python -m benchmarks.scheduler_halves 0 60`).

A real sweep of 30 checkpoints on six workers made 60 loads, and took 1.32 times an ideal that loads each once, on four busy cores. With vetting it made 45, and took 1.20.
Two workers whose slots or speeds differ by up to three or five times now run a job at twice the pace of the lesser.
A worker that fails only some passes can close a job or two before it is convicted, where vetting held them. Their intervals hold.
