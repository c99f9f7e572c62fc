# A resumed job prefers a redone worker's old reports

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-resume-prefers-redone-worker`.

## How it showed

In a job with no task, a worker was redone, and eight reports that it was still running came afterwards. Every disk was then lost. In the resumed job those eight beat their reruns, and a true 0.52 was given as 0.44. After a cancel and a `from_job`, they gave way.

## The cause

`interrupted._close` does not set `Closed.outdated`, so `taken_over` does not mark those reports.

## The fix

An interrupted job gets `outdated` from its redos, as a cancelled one does.

The test is `test_a_redone_workers_old_report_gives_way_to_its_rerun_in_a_resumed_job` in `tests/backup/test_resumed_jobs.py`.
