# A lagging replica silenced its siblings

## The problem

`test_a_replica_that_cannot_map_a_jobs_table_stays_out_of_it_until_it_can` began to fail at a commit that
touched no replication code. That commit added a read of the ledger to a reducer's start, which shifted the
phases of the reducers' timers in the seeded world. The first guess was a test that relied on luck.

A trace of the messages showed otherwise. Every 4.8 s each replica sends the fingerprints of its quiet jobs,
and a receiver that differs pulls from the sender. So a replica catches up only when another one speaks.
The lagging replica's turn came just before the others'. They pulled from it, and its empty copy set their
`noted_at`. At their own turns the job did not look quiet, so they said nothing. The timers have one period,
so this repeated for as long as the test ran. A saved report stayed on two replicas of three. No answer was
wrong, since a close merges a quorum's reports.

## Options

None was timed, since all act at most once for each job in 4.8 s.

| Option | Verdict |
|---|---|
| Set `noted_at` only when a note changes something | A copy of reports that the table already has sets `changed_at` too, and closes are timed by that |
| Answer a differing fingerprint with one's own | Two replicas that cannot agree would answer each other without end |
| Jitter the timers | It makes the wait random, and does not bound it |
| At the periodic turn, treat a job whose last change was a copy as quiet | Chosen. Quiet stands for "no frames in flight", and a copy is no sign of those |

`tests/protocol/test_anti_entropy.py` tries all six orders of turns. The two with the lagging replica first
failed before the change.
