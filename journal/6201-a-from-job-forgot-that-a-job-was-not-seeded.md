# A `from_job` forgot that a job was not seeded

**Found by** an independent test of the table of draws, run by a model (`rows-from-job-forgets-not-seeded`).

**How it showed.** A job that had wrongly declared `seeded` listed its lost draws and gave 0.50. Its `from_job` listed half of them, and gave 0.62 [0.59, 0.65].

**Cause.** It inherited the stand-ins' waivers, but not the rows that withdrew them. It also dropped the lost draws that were waived, so nothing could list them later.

**Fix.** Every lost draw is inherited, and the waivers only if the new job is seeded. The service clears `seeded` in the new spec if the old table has a withdrawal.
Keeping the withdrawals as rows would have lost the fact again with `without_shards`, or when blocks change.

**Test.** `tests/scheduler/test_carried_on.py`.
