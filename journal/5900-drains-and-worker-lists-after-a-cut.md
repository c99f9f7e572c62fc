# Drains and lists of workers after a cut, and draws that a redo stops

[5710](5710-a-record-of-steering-and-spending-under-faults.md) found three bugs. Each had a test that was expected to fail, and now passes.

## A drained worker started rollouts

The caller of a drain told only the reducers that it could reach, and the others read the ledger every 5 s. A reducer that came back took its tasks at once.

| Option | Outcome |
|---|---|
| Read the ledger more often | Argued against: it shortens the window and leaves it, and every idle reducer pays |
| Every new leader reads the drains first | Argued against: a takeover would wait for the ledger, whose own leader may have died with the same node |
| **A reducer that was cut off reads them before it leads again** | Chosen. It waits 2 s at most, since jobs must run while the ledger is down |
| **The caller goes on telling those that it missed** | Chosen too. After a brief silence, or one broken link, a reducer never takes itself for cut off |

Only the first of the two was built at first. A second test, with one link cut for 0.7 s, failed without the other.
A reducer that hears neither the caller nor the ledger still cannot know of a drain. Its list does not show that worker as `drained` meanwhile.

## The list of workers was not `partial`

`queue` and `ps` asked whether each leader had settled, and the list of workers did not. They now share `Scheduling.is_settled`.
A task with no leader at all has nobody to say so. So for 3 s after the leaders have moved, any reducer with a worker's link or an open job with a task marks its answer.
Marking every answer in those 3 s, as `queue` does, would have warned on each new cluster with no workers.

## `unmetered_draws`

A close keeps a void draw as DENIED, so one that was running looked like one that never began, and a lost one like one that had scored.
Such a row now keeps `cut_short`, which meant nothing on it before. A count in the job's note was the other option, but replicas differ in which void rows they have until the seal.

Tests: `tests/seeded/test_steering.py`, `tests/reducer/test_held_draws.py` and `tests/scheduler/test_redos.py`.
