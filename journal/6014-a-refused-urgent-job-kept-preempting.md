# A refused urgent job kept preempting

An independent test of the newest features, run by a model, found it (`field-refused-urgent-job-stops-all-work`). Each time that it had rested, the job stopped all of its team's other rollouts, and was refused again.

**Cause.** Preemption looked only at whether the job had grants to make.

**Fix.** A job that has been refused three times since its last score stops nothing. It still gets the next free slot.

**Test.** `test_an_urgent_job_that_is_refused_stops_preempting`.
