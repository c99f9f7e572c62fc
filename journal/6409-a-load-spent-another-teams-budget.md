# A load spent another team's budget

**Found by** an independent test of sweeps, run by a model: `sweep-load-spends-other-teams-budget`.

**How it showed.** A checkpoint's `load` spent $50 on each of three workers. That was charged to another team's job, which then ended incomplete.

**Cause.** A load has no running draw, and an amount with no draw went to the only job that was running.

**Fix.** A load is paid for by the job whose grant began it. An amount from its subprocesses goes to that job if no other runs, and is left out otherwise.

**Test:** `test_a_load_spends_for_the_job_that_needs_it` in `tests/worker/parts/test_spenders.py`.
