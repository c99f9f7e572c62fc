# An open job's readers see only what a quorum holds

**The problem.** A read merged the answers of a quorum, and stopped there. A row whose sender died after reaching one replica was shown, and was gone if that replica then was.
A record of calls under faults showed it in `rollouts()`. The same merge fed five more answers, and a test shows each wrong: progress, a peek, `explain`, `wanted()` and `wanted_rollouts()`.
So a team could be told that a rollout was not wanted when the job lacked it.

| Option | Verdict |
|---|---|
| Show only what both replicas have | Wrong. A row on one of them and on the third was acknowledged |
| The reader writes the rows back | A reader gets rows with the redos applied, and progress has only bitmaps. It would need a second kind of read, and a write from outside the leader |
| Ask until two answers are equal | A busy job's replicas always differ by what is on its way |
| **Ask again, until a quorum has all of the first answers** | Chosen (`reducer/saved.py`). It writes nothing, and adds no rule to the protocol |

Equal answers need no second trip. Otherwise the row was nearly always on its way, so one more trip does it. For progress, peeks and wanted lists, that trip carries only a bitmap.
From its second failed try, the call tells the replicas to copy rows from each other.

**A wrong guess.** We took `Reconcile` to do that already. It fetched only missed decisions, so two tests of lagging replicas got 503. It now has `with_rows`.

**Two more holes.**

- A replica takes copies after its promise. So a quorum can hold a row that no promise had, and that the result leaves out. A replica whose table has changed since its seal no longer answers such reads.
- A large job is read in slices, or from a replica's own table, after its bitmap was confirmed. Scores that are not in that bitmap are dropped.

**The price.** With one replica down and another far behind, a read waits for that one to catch up, and can get 503 meanwhile. Before, it answered at once.

**What it does not cover.** A listed score can still give way to a rival or an earlier draw that was on one replica and spreads later. That is a write which takes effect late, and the rollout keeps a score.
Peeks and progress confirm which rollouts are complete, and not which rival counts. A job's listed failures and a closed job's late reports are still merged with no second trip.
