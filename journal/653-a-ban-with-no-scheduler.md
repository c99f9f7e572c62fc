# A ban voided nothing in a job whose task had no scheduler

**Found by** an independent test of workers, run by a model: `workers-ban-without-scheduler`.

**How it showed.** After a restart, a held job whose workers had left closed with the banned worker's four zeros.

**Cause.** A scheduler is made only when a worker calls, and only it voided reports.

**Fix.** Replicas apply [rulings](652-ban-then-close.md) themselves.

**Test:** `tests/reducer/test_verdicts.py`.
