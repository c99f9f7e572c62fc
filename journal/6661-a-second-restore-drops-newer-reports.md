# A second restore drops an open job's newer reports

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-second-restore-drops-newer-reports`.

## How it showed

A series was restored into a new cluster while its own still ran, as for a rehearsal. The team then redid ten shards and reported 19. After the old cluster had stopped, a second restore exited with 0. The resumed job had only the ten void reports, and ended at 0.32 for a true 0.52. With no first restore it was right.

## The cause

`Restorer._add_to_its_own` answers that a job lacks nothing if an earlier restore has interrupted it, and never compares it with the series.

## The fix

An interrupted job is compared with the series. If it is outdated, the series gets a new copy under the next free id. `resume` takes the copy that has all of its series, and names the new job `JOB-resumed` unless the outdated copy has been resumed.

The test is `test_a_second_restore_brings_the_reports_that_were_saved_since_the_first` in `tests/backup/test_resumed_jobs.py`.
