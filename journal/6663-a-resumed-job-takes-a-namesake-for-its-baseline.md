# A resumed job takes a namesake for its baseline

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-resume-takes-namesake-for-baseline`.

## How it showed

A backup was restored into a cluster in which another team's job had the id of an open job's baseline, so the baseline got a new id. The resumed job, at 0.5 against a baseline of 0.7, stopped as `better` by 0.2. That was its difference from the other team's job, which its team may not read. With no namesake it stopped as `worse`.

## The cause

`_resume` submits the old spec without its `baseline_scores`, and `Jobs._proposal` reads the baseline anew by its id, with no check of identity or access.

## The fix

A job keeps the baseline's scores that its `from_job` holds, if it names the same baseline. A team's own `from_job` had the same fault.

The test is `test_a_resumed_job_keeps_its_own_baseline` in `tests/backup/test_resumed_jobs.py`, with the one after it.
