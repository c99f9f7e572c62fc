# A second submit hid a forgotten job from a restore

**Found** by an independent test of the operator's tools, run by a model: `ops-resubmit-hides-forgotten-job`.

**How it showed.** After `accept-loss`, a team repeated the submit of a job that the old disk lacked. `restore` said that the job had what the backup has, and gave it none of 39 reports.

**Cause.** Of two open jobs with one id, a restore read only the later, and told nobody.

**Fix.** It names the id as conflicting and exits with 1, as it does for a closed job.

**Still open.** The first job's reports cannot be got back. We thought through two ways, and built neither. Merging them into the later job is wrong if that is a new run with the same spec.
Restoring them under another id would part the job from its deletion and its shares, which go by the id. `tests/known_issues/test_backups.py` shows it.

**Test.** `test_a_forgotten_job_whose_id_was_submitted_again_is_named`, in `tests/backup/test_open_in_both.py`.
