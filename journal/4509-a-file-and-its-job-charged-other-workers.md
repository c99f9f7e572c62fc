# A file and its job charged shared tasks to different workers

**Found** by an independent test of the clients, run by a model: `clients-reported-job-differs-from-pool`.

**How it showed.** Five workers shared 30 tasks, and one was broken. `pool` gave 0.16 to 0.84, and the job that `report` filled 0.38 to 0.66.

**Cause.** A file charged a shard to the worker that ran most of it, and a job to the worker of its first rollout.

**Fix.** Files of single rollouts use the job's rule. 24 random tables now agree, where 12 of 14 had differed.

**Which rule is better.** Neither. On 600 random tables of 10, 30 and 100 tasks, with one broken worker of three or five, intervals covered 79%, 85% and 96% by the majority, and 78%, 87% and 98% by the first rollout.
So in the script's table `pool` now misses too. That is the open bug of short jobs with a broken worker.

**Tests.** `test_a_job_has_the_interval_of_its_file_where_workers_share_tasks`. The test of the old rule in `tests/formats/test_tasks_of_a_shard.py` now holds the new one.
