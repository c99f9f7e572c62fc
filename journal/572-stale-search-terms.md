# A filtered listing could lack jobs after damage

**Found by** a model, from reading the archive's code.

**How it showed.** With a segment's table lost and a page of it zeroed, a search by label found nothing for jobs that were there.

**Cause.** A `.terms` file numbers jobs as the table's rows. The rebuilt table lacked some rows, so the later ones were taken for other jobs.

**Fix.** Terms for another number of rows are built again.

**Test:** `tests/storage/test_last_copies.py`.
