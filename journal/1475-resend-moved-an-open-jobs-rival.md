# `resend --to` moved a report that an open job had saved

**Found by** an independent test of the clients and connectors, run by a model: `sdk5-resend-moves-saved-rival`.

**How it showed.** The new job went final on another job's score.

**Cause.** [1206](1206-resend-left-rivals-behind.md) moved every rival, though only a closed job's can never count.

**Fix.** The verb first asks whether the job is open, by a dry run that a report token may make.

**Test:** `test_an_open_job_keeps_its_rivals` in `tests/client/test_resend_rivals.py`.
