# `resend --to` left a rerun behind, if its worker packed its own rows

**Found by** an independent test of the fixes to the clients, run by a model: `server6-resend-drops-rival-of-packed-job`.

**How it showed.** It said that the report was saved, and the new job lacked it.

**Cause.** Such a worker's files are named `job`, which [1475](1475-resend-moved-an-open-jobs-rival.md) took for the job's id.

**Fix.** A name counts only if it gives the file's key. Otherwise the new job's `from_job` says.

**Test:** the case `by key` in `tests/client/test_resend_rivals.py`.
