# A cancel kept a banned worker's scores

**Found** by an independent test of the promises, run by a model (`record-cancel-keeps-banned-scores`).

**How it showed.** A job was cancelled just after a ban. The worker was cleared, and a `from_job` then counted a few of its scores from before the ban.

**Cause.** A scheduler saves a few more scores before it hears of a ban. An open job is redone again for them, but a cancel does not wait for that. The `from_job` relied on the ban's still being in force.

**Fix.** A `from_job` leaves out a worker that has a score from before its verdict's redo. A cancelled job that was still owed such a redo keeps that in its `outdated`. A worker that has only scores from after it was cleared is taken over as before.

**Not done.** The cancelled job, which has no estimate, may still list those scores. If a cancel waited for the redo, a scheduler that had not heard of the verdict could keep putting it off.

**Test.** `tests/reducer/test_verdicts.py`.
