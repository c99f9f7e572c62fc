# A restore took silent replicas for a job that is not there

**Found** by an independent test of the operator's tools, run by a model: `ops-blip-makes-restore-skip-jobs`.

**How it showed.** The operator's link failed for 3 s. `restore` skipped the forgotten reports of 57 of 60 open jobs, and exited with 0.

**Cause.** `top_up` and `add_late` gave the same answer when no replica had the job and when none answered.

**Fix.** Only a quorum shows that the cluster lacks a job. Otherwise `restore` names the job and exits with 1, and a repeat gives it its reports. A job is said to have got late reports only if it has.

**Test.** `test_only_a_quorum_shows_that_the_cluster_has_no_such_job`, in `tests/backup/test_closing_meanwhile.py`.
