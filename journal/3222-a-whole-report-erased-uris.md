# A whole report erased saved `uri`s

**Found** by an independent test of fleets of workers, run by a model (`fleet-stray-score-erases-uris`).

**How it showed.** After one score outside `value_range`, its shard's other rollouts had no `uri`.

**Cause.** The scheduler then saves a whole report, which counts in place of the single rollouts and had no `uri`s. A shard that ends early gets one too.

**Fix.** That report has them, within the size limits of any whole report.

**Test.** `tests/scheduler/test_whole_reports.py`.
