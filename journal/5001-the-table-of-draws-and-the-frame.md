# The table of draws, and the frame

**The problem.** A rollout costs the nodes 640 to 1,900 µs, where the hardware needs about 15, and the profile is flat ([5000](5000-where-the-time-went-in-0-15.md)).

**The design.** One leader, a *cell*, schedules a task's whole fleet, with its state in columns. It keeps nothing durable. Each job has a table of draws on its own replicas, and a grant with no score and no denial is a lost draw.
`model/draws.py` has the table, `wire/fleet.py` the frames, and `cell/interface.py` the leader's turn. `CLIPPOOL_CELLS=1` turns it on, until it can do all that the old scheduler does.

## Where the leader's state lives

These were weighed with a prototype, before this work. Its figures are µs a rollout at 22,000 a second.

| Option | Cost | Why it lost |
|---|---|---|
| A replicated log of the cell's own | 52 to 62 | A second authority. A deadline or a ban must drain it or drop scores, and moves, deletion, restores and old disks each need new rules |
| Standby leaders, with no disks | | A lagging one grants a rollout twice, unless it fences and reads the store anyway. A seal without them has no ages, which moved a pass rate by four standard errors |
| Grants of ranges, to no worker | | Nobody can deny them |
| **The job's replicas** | 63 to 81, partly supposed | Chosen |

## Where the draws live in a replica

| Option | Why not |
|---|---|
| More ranges of today's cells, one for each draw number | It would reuse the seal, repair and backups as they are. But with a tenth of the draws lost, the second range touches every page, at 64 bytes a cell. The merge rule would hide in `attempt` |
| Scores in today's cells, and only grants and losses in a new table | Two tables for good, and completeness would depend on both |
| **A table of its own, which travels in `Reports.draws`** | Chosen. Consensus, the archive and backups carry a `Reports` unread, so they carry draws too |

These were argued, not built.

## Rows merge by stage, and not by epoch

The first design merged rows by epoch and then stage, and let a new leader skip the write-back of a row that its whole quorum already had. That passed a model of two leaders. It fails with three, once replicas copy rows to each other:

1. Leader 1 writes a score, which reaches only replica A.
2. Leader 2 claims B and C, sees an open draw, and writes it as lost, which reaches only C.
3. Anti-entropy copies the score from A to B. So would B's recovery from an empty disk.
4. Leader 3 claims A and B, finds the score on both, and tells the worker to forget it.
5. The seal reads A and C. The loss has the higher epoch, and the acknowledged score is gone.

Spin, with three leaders and that order: it holds in 1,248,787 states with no copies, and breaks `acknowledged_score_is_kept` with `COPIES`, and with `WIPE`.

| Fix | Why not |
|---|---|
| Write back every row at a takeover | Ten million rows in a lab, against a takeover of 0.5 s |
| Refuse copies of rows below one's promise | Replicas would then differ for the job's life, and recovery must copy them anyway |
| **The later stage wins, and an end is written only once its grant is on a quorum** | Chosen |

An end then proves that its grant was chosen, so it can never hide another grant that a worker heard. Rows need no new epoch when they are written back, and copies need no check. The price is that a saved loss can give way to the same draw's true score, which is the better answer anyway.
Without the wait, a withdrawn grant's denial can hide a later leader's draw (`END_OVERTAKES_GRANT`). The writer enforces it, so the cell need not know.

It also lets "this job awaits nothing more" travel with the job's last score, which saves a round trip before each close. Under the first order that alone breaks `ended_job_is_complete`.

## Sessions, in place of repeated orders

The prototype repeated each order until it was obeyed, with a serial on each seat, and a worker that denied a grant had to ignore older epochs. But epochs are by job, so a worker would have had to remember one for every job.

Now both directions are numbered within a session that has one leader, nothing is sent twice, and any gap begins a new session with a list of all that the worker holds. A row names the session of its grant, and the list denies every grant of an earlier one.
So nobody has to order two leaders. A wrong first guess was that any list could deny: a leader may hold an old list while the worker has gone back to another leader (`ANY_HELLO_DENIES` in `proofs/sessions.pml`).

The price is one retelling for each lost message, which is about as large as one frame's ages.

## The writer

The first design repeated a job's unsaved rows in every turn's batch. A disk that stalls for 1.5 s would then be sent the first turn's rows 75 times, and the fault would feed itself. So a job is in one batch at a time, and what waited goes in the next.

A `Write` names the runner of each row. They went as structs at first. Packed once by the leader, and read only if new, they took the writer from 2.3 to 2.8 µs a rollout to 1.8 to 2.1, and three replicas' decoding and encoding from 0.8 to 1.0 to 0.3
(three runs in one process: 1,000 jobs, 5,000 runners, and 1,600 rows a turn). Sending a runner only with its grant would fail on a replica that missed the grant.
