# Setting aside a job that makes its leader fail

**Problem.** A task's jobs share their leader's columns, so any error restarts the whole leader. A job that raised each time kept every team's jobs of that task from running. In 0.15 each job had a scheduler of its own.

| Option | Outcome |
|---|---|
| Catch the error and go on with the same leader | Not built. Shared columns may be half written. |
| Set aside only a job whose `add` raises | Not enough. An error in a turn names no job. |
| That, and halving after a second error within 5 s of having the jobs loaded | Chosen: `dispatch/quarantine.py`. It adds no work to a turn. |

A job that is set aside is just not loaded, as during a slow takeover. So its table is untouched, and workers keep its untold ends.

**What failed at first.** Its generators waited at their `yield` for good, in slots that the leader took for free, and no other job ran (`tests/cell/test_set_aside.py[generator]`). A worker now closes such a call after ten answers, counting one a second, if other work waits for its slot. An outage brings no answers, so it closes none.

**Checked** (`tests/reducer/test_quarantine.py`). In a simulated cluster, with one job of eight failing every turn, the other seven are loaded 100 s later, and the eighth once the error has passed. With the rule alone and 1,000 jobs, only the one or three at fault stay aside, and each is tried about every ten minutes.

**Limits.**

- The search pauses innocent jobs, for 5 s or more at each halving. Each failed try restarts the leader, so very many faulty jobs cause a restart every few seconds.
- Errors that are more than 5 s apart only restart the leader.
- The record is in memory. If the task moves to another reducer, the search begins again.
- A job's deadline runs on while it is aside.
