# What a redo does to lost draws was known only to a host

**Found** by an independent test of whole jobs under faults, run by a model (`soak-from-job-forgets-voided-losses`, `soak-from-job-revives-ages`, `soak-ban-and-clear-keeps-ages`).

**How it showed.** A job that closed with no worker up, or a ban that was lifted before any host read the job, gave 0.26 or 0.72 for a true 0.5.

**Cause.** The replicas voided the quick outcomes. Only a host took the ages from the slow ones or kept the voided reports' losses, and only while the worker was kept out.

**Fix.** The effect is now a function of what is saved. `Redos` has the generation of each worker's and shard's last redo, and rows and checkpoints have their own. A host applies it when it reads a job, and a `from_job` when it takes one over. A closed job of format 12 keeps its `Redos`, and the losses that no row lists.

**Test.** `tests/reducer/test_resumed_losses.py`, and the lifted ban in `tests/scheduler/test_redone_losses.py`.
