# `resume` forgot an allowed version

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `admin-resume-forgets-allowed-version`.

**How it showed.** A team had allowed new code, and every disk was lost before its first score was saved. The resumed job waited for the old code.

**The cause.** `resume` read the deadline from the saved notes, but not the versions.

**The fix.** It gives those to the new job too.

**The test** is `test_a_resumed_job_allows_the_versions_that_its_team_had_allowed` in `tests/backup/test_resumed_jobs.py`.
