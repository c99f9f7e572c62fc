# One team's token could pose as another's worker

**Found by** a model's reading of the manual's caveats: K39 of the list of 0.5.1's faults.

**How it showed.** Two teams' workers with one name and task shared a record. So one's conviction kept the other from the task. A token could also make
the other's worker leave, or be given the answers to its requests. A banned `HOST-1` got shards again as `HOST-2`.

**Cause.** A scheduler knew workers by name alone, and a default name's number is whichever is free.

**Fix** (`scheduler/identities.py`). Records, evidence, probation and verdicts go by the name and the token's team. A worker says when it started, and whether
its name is a default. A verdict on a default name holds for each default-named process that starts on that machine afterwards. For a worker of an earlier
release, the scheduler goes by the name's likeness to the zone, and by when it first heard of the process.

That spread to other default names [was undone](974-verdicts-spread-to-sound-workers.md).

**Cost.** Teams' workers begin a new record at the upgrade. A team's worker
that 0.5 convicted gets no probation, since that verdict has no team: `clear` lifts it.

**Still open.**

- A worker that is given another name, or a new host name, sends what a new machine would. Two histories: `gpu-1` is banned, and its process returns as `gpu-2`.
  Or it is stopped, and the machine's sound second GPU starts as `gpu-2`. Token, host and messages are the same.
- A report has a name and no team. So in a job that both may report to, a verdict on one namesake voids and bars the other. That costs reruns and a worker, and no wrong
  score counts. Putting the team into such reports' names would change what `ban`, `redo` and results call a worker, which programs rely on.
- A job with no task still takes any name from a token that may report to it. No verdict follows from those.

**Test:** `tests/scheduler/test_identities.py`, and `tests/worker/test_teams.py` on real workers.
