# The service's own redo undid a team's `close`, and a held job never closed

**Found by** an independent test of the core, run by a model: `record3-own-redo-undoes-close` and `record3-restart-undoes-close-after-ban`.

**How it showed.** A team redid a worker in a held job with a task, and called `close`. The job reached full coverage, and ran until its deadline. It took no fault in 6 of 36 jobs.

**Cause.** A report of that worker was still on its way, so the service made a second redo to void it. A restarted node asked for one too, from its old table. Every redo undid a `close`.
A scheduler ends other jobs again, but only its team can end a held one, and the team saw no reason to.

**Fix.** From format 6, a redo that the service asks for in a held job keeps the `close`, also one that arrives after it. The job still needs `min_coverage`, and counts none of that worker's reports.
The model has such redos, and a planted bug in which a team's redo keeps the `close` too.

**Rejected.** Keeping the `close` only if an earlier redo named the same workers. A conviction after the `close` would still leave the team waiting.

**Test:** `test_the_services_own_redo_keeps_the_close_of_a_held_job` in `tests/reducer/test_verdicts.py`.
