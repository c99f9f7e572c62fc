# A job that never fits was told to wait

An independent test of the core at its limits, run by a model, found it (`edge-job-that-never-fits-gets-429`). An empty cluster answered 429 for ever to 2,000,000 rollouts of 16 metrics.

**Cause.** Admission had no case for a job that passes the limit on memory alone.

**Fix.** It gets 422, with what it counts as and the setting's name.

**Test.** `test_a_job_that_can_never_fit_is_invalid_and_not_overloaded`.
