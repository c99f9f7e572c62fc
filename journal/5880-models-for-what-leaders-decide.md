# Models for reads, budgets, versions and long lists

[5700](5700-are-the-checks-still-as-strict.md) lists the changes of protocol that came with no model. Someone who wrote none of them read each against the five promises and the scheduler's invariants.

| Change | Can it break one? | Model |
|---|---|---|
| Reads of an open job, `NO_ROOM` and the tie by text | Yes: a shown row or `uri` that the result lacks | `reads.pml` |
| Meters and the close by budget | Yes: a close while draws run, and a score without its cost | `leaders.pml` |
| The tie to a version | Yes: a result of two versions | `leaders.pml` |
| Late grants of long lists | Yes: a draw that began and is not listed | `leaders.pml` |
| A redone worker's ages | Yes, if a loss took a later generation than its grant | `epochs.pml` again |
| Rates, priorities, drains, preemption, the waits in a `Hello`, and pinned leaders | No. They choose who leads, and when it grants or loses a draw. `epochs.pml` allows every such choice | None |
| A cancel by label | No. It makes plain cancels | None |

Seventeen mistakes are planted in them, and each is found. The four new instances that CI checks have 853 to 5.7 million states, and took 0.1 to 6.3 s.

## What they found

Two of the planted mistakes were the code as it stood. Each is fixed, with a test that failed first.

1. **A new leader relied on a reading of a meter that one replica had.** It wrote the score back, and not its cost. Nor did it save the reading when the worker told of it, since it had read the same.
   With that replica lost, the score counted and `spent` lacked it. A claim now writes back the readings on which its answers differ, in the same writes as the rows.
   Saving all readings at each takeover would have been simpler, but costs a note of every worker for every job.
2. **An unsaved grant tied a job to a second version.** The first leader's grant reached one replica. The second leader did not read it, and chose another version. The third read both, and allowed both.
   Scores now decide, or else the open grants of the highest epoch.

Three stay open. Each is in `KNOWN` in `check.py`, and has an expected failure on the real code.

- A job's first score is on one replica, its worker falls silent, and the next leader gives up all the draws and takes another version. The score then turns up, and outranks its loss.
  To stay tied after a silence would stall each job whose first workers were killed for a new release.
- A list's rollouts beyond its worker's seats have no rows while it runs, so a `from_job` reruns them and lists no loss.
- When that list is lost, they are granted with an age, and lost a turn later. A new leader that finds no age denies them.

## Wrong guesses

- `leaders.pml` first had leaders that overlap, and took 8 million states for two. Whatever a fenced leader can still do could have come before its successor's claim, so they now follow each other. Three take 1.8 million.
- The models of reads found nothing. A seal that is copied, or read from an old log, makes its replica silent, which is safe.

## Known issues that had no test

| Case | Now |
|---|---|
| `rollouts_run` is a little low | An expected failure. One cause is a trial whose count its leader had not saved |
| `spent` reads lower than before | An expected failure. A read confirms no notes |
| Lost draws that `without_workers` drops from blocks; two losses of disks; "unproven" after a rerun | Expected failures. The first two had come from reading, and are real. With the same size, or with one loss, their tests pass |
| A dead worker is awaited for as long as nodes keep restarting; a checkpoint that one worker of three can run | Expected failures. Of 27 such sweeps, the slowest took 523 s for 76 |
| A restored job lists one `unaccounted` draw in place of its lost ones | Seen only with the backups of 0.15. With this release's it lists both kinds, which is now a test |
| A disk whose partitions had moved may serve another result | Staged on four simulated nodes, it did not, before or after they moved back. That is now a test |
| Starts over a limit 2.2 s after it was lowered | Not reproduced with steady draws, nor with draws that turn slow just then |
| One start over `max_running` after a pause; a dashboard that is opened on a cut-off node; the lab's latency | Still no test. The first has no known cause, and the others need real time |
