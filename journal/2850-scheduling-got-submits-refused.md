# Scheduling got submits refused

**Problem.** While scheduling kept the reducers busy, submits waited for minutes. It had no test, and we expected long turns of the event loop to be the cause. They were not.

**Method.** `python -m benchmarks.busy_schedulers --scale 0.4 --rollout-s 8 --seconds 35 --processes 2 --seed 3` runs a lab that is far too large for three reducers on two cores.
Beside it, another client submits five small jobs a second and reports to them, and five large ones for a task with no workers. `experiments/overload/sitecustomize.py` traced admission.
The load filled its own two cores, so the rates of draws are rough.

## Causes

The submits were answered at once, with 429, and the SDK repeated them until its time was up.

1. **A job with a task was charged for all of its rollouts at its submit,** as if they would all arrive a map phase later. But its fleet runs no faster for one more job, and the job only waits in the scheduler's queue.
   A sweep of such jobs therefore counted as a surge. The repeats of the refused ones kept that surge going.
2. **Scheduling's time counted as load, and gave no work.** A reducer's measured speed fell from 630,000 to 60,000 within 20 s. A scheduler that is behind takes all the time there is, so that never ended.

## Options

| Option | Verdict |
|---|---|
| Count draws as work | Not built. The speed would look sound, but a full scheduler would still leave no credit for other jobs |
| Refuse jobs with a task while their scheduler is behind | Not built. Refusing slows no worker, and a queued job costs only memory, which has its own limit |
| **Charge such a job only for its opening and closing, and let scheduling take the time that is left** | Chosen |

Scheduling's letters, ticks and loads now run as slices of `reducer/background.py`, whose time admission leaves out. That is honest only if they do give way. A vote takes several passes of the loop in each process,
and each pass used to hold a slice of letters, perhaps a tick, and a slice of a load. Now one slice runs at a time, and up to five passes follow with none. They end once they have taken as long as the slice, so the scheduler keeps a share.

| One run each | Before | After |
|---|---|---|
| Small jobs' submits that ended in 429, of 175 | 57 | 0 |
| Their p50 and p99 | 17.6 and 29.8 s | 0.07 and 0.23 s |
| Large jobs' submits that ended in 429 or 503, of 175 | 74 | 0 |
| From a small job's reports to its result, p50 and p99 | 0.27 and 0.77 s | 0.09 and 0.31 s |
| The lab's own jobs that were refused, of 807 | 222 | 0 |

The second run also had the writes of [2851](2851-a-surge-on-short-steps.md), and a change to the matcher, so the parts were not timed one by one. `tests/reducer/test_busy_schedulers.py` has a test for each cause, and both fail on the old code.

## What is left

- A slice cannot be interrupted, so a vote still waits for the one that is running. The matcher's tick has no limit of its own.
- Reading workers' calls, saving their scores and collecting garbage stay in the foreground. They still lower the measured speed, which was 130,000 to 400,000 in the second run.

No message, vote or record changed, so the model in `proofs/` did not.
