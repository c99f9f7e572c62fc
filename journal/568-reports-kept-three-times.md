# Reports stayed for three times `keep_reports_s`

**Script:** `disks-reports-kept-three-times`. **Found by** an independent test of disks, run by a model.

**How it showed.** Under steady use they left after 3.1 times.

**Cause.** A growing segment was sealed once the middle of its span had expired.

**Fix.** It is sealed once its oldest job has. Late reports of expired jobs are not stored, or each would seal a segment.

**Test:** `tests/storage/test_bad_disks.py`.
