# A ban was redone for ever, and hid a bias

**Found** by an independent test of the scheduler under faults, run by a model (`draws-ban-redoes-for-ever`).

**How it showed.** After the ban of a preempted worker, its job had 1,491 redos in a minute and never finished.

**Cause.** A folded report names the worker that was dealt the shard, though no row is that worker's. The scheduler asked for a redo at each read. Behind that, the ban voided the worker's quick outcomes while stand-ins kept the ages of its slow ones.

**Fix.** The scheduler asks only for workers that have rows. It saves a new list of losses for each of their stand-ins, at the least age. That is a pending list with the stand-in's `dealt_to`, in jobs of format 11. A voided row no longer passes on the censored draws of a worker that is out.

**Tried.** On paper only: voiding the stand-ins too. That throws away sound workers' scores, and favours the slow stand-ins that are still running.

**Test.** `tests/scheduler/test_redone_losses.py` and `tests/reducer/test_relisted_losses.py`.
