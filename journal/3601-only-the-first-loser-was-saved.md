# A redo missed the second worker that had lost a rollout

**Found** by an independent test of the scheduler under faults, run by a model (`again-draws-second-redo-keeps-ages`, `again-draws-held-upgrade-ban-keeps-ages`).

**How it showed.** After a redo or a ban, the estimate leaned to slow outcomes: 0.345 for a true 0.51 while an upgrade was held.

**Cause.** A saved rollout named only the worker of its first censored draw, and a job from before format 11 took no new lists at all.

**Fix.** From format 12 on, each lost draw has `lost_by`. A whole report names those workers among its `others`, so a redo finds it. A new list can only take ages away, and each ranks above the last. Older jobs take new lists too, since an older node merely ignores them. An age that names no worker becomes unknown once any worker is redone.

**Test.** `tests/scheduler/test_redone_losses.py`, `tests/scheduler/test_random_redos.py`, `tests/reducer/test_relisted_losses.py`.
