# A task kept a limit that it could not use

Seen once by an independent test of the workers, run by a model. It has no script.

**How it showed.** On real nodes, two tasks shared a limit of 1. When one's job asked for a `task_version` that no worker had, the other started nothing for 22 s. When that version's workers left, it started nothing again, for as long as we watched.

**Cause.** A job that no worker could run was never read, so its task stayed uncounted for 30 s. And the limit goes to the task that has had nothing for longest, which a task that starts nothing always is.

**Fix.** A matcher neither waits nor asks for a job with no workers. A task that leaves its part unused for 2 s, as in an outage, goes to the back, and is lent one slot until it starts something.

**Tests.** `test_a_task_that_cannot_use_its_part_of_a_limit_leaves_it_to_the_others` and `test_a_job_that_no_worker_can_run_is_soon_counted_and_asks_for_none_of_its_limit`.
