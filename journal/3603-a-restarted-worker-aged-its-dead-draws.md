# A restarted worker vouched for the draws of its last run

**Found** by an independent test of whole jobs under faults, run by a model (`soak-restarted-worker-ages-dead-draws`).

**How it showed.** Workers restarted under their names, and their host died 3 s later. The estimate was 0.10 for a true 0.54.

**Cause.** A host saved a run as silent only while its worker's name was missing.

**Fix.** A run is also silent once its own attempts are overdue.

**Test.** `tests/scheduler/test_restarted_workers.py`.
