# An experiment comes before a run of declared scores

**Found by** independent tests of the runner and of the record of calls, run by a model: `runner-device-fault-in-last-wave-scores-zero` and `record-block-spoilt-process-scores-zero`.

**How it showed.** One fault of a device made a job of 60 rollouts final at 0.00, for a true 1.0. In a job of blocks, six faults gave 25,298 zeros.

**Cause.** Only draws that began after the first failure could show that a process was spoilt, and with nothing queued there were none. A block added a declared score at once, and never took it back.

**The difficulty.** These histories look alike until something more is run:

- A device fails, and with it the last six rollouts of a small job.
- Six rollouts of that job fail by themselves, and failures take longer than passes.

| Option | Why not |
|---|---|
| Give the declared score, as before | It is wrong for the first history |
| Call every such run lost | In the second, reruns raise the estimate, and a sound job's interval widens |
| Have the worker rerun a rollout by itself | That start would pass no limit or budget, and be in no count |
| Try only a fresh process | It also passes in the second history, most of the time |

These were reasoned out, and not built.

**Fix.** A worker that keeps back three alike failures, and has nothing to start, asks its leader for a *trial*, which never counts. The request is a field of the event that keeps an end back, and older leaders ignore it.
The trial runs in the old process. If it scores, the failures stand. After up to five that fail, the process is replaced, and the failures are still kept back.
They stand if the new process first fails alike, as the manual always said, and are lost if it first scores. With no trial, as past a budget, three or more errors that no score followed are lost, so the interval holds both readings.

Streaks are now kept for each kind of error, so a device that fails from two lines is found, and a score clears only the failures that came before its start. A block that counted a spoilt process's failure is lost whole.

**Cost.** A sound job whose last three or more rollouts on a process fail alike runs one more rollout, or up to six if all fail alike, and waits for them. That happens once for each worker and kind of error.
Time-outs get the same experiment, since a device may hang. But with no trial they stand, because they come last in any job.

**Test:** `tests/scheduler/test_spoilt_processes.py`.

**What failed.** The first version counted probes only for their own kind of error, and waited for each kind to come again. An independent test of this change, run by a model, gave it 40 rollouts that all fail in three ways of their own
(`worker-trials-never-end`). Failed trials became suspects that asked for more, and the job was still open after 70 s. Now a failed probe counts against every kind, and six trials that fail in a new process settle them all. Such a job runs up to eleven trials.

A new process must pass three trials, and not one. If rollouts fail at random with the chance *p*, a sound process is then taken for spoilt with the chance *p*⁵(1 − *p*)³, which is 0.5% at most, or under 2% in a process of few slots. With three failures and one pass it was up to 11%, and with three of each, two of the test's twenty jobs were. Such a job's interval is wider, and still holds.
New workers get no trials from a leader of 0.16, so a job's last run of errors is in doubt there. The upgrade takes the nodes first.
