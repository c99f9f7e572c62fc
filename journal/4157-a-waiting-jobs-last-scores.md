# A waiting job's last scores were not saved

Read in the manual by a model (entry 3900, UX1). It has no script.

**How it showed.** A job waited for a cross-check. If its workers and its host were then both lost, its last rollouts ran again. Each had a copy, so it took both.

**Cause.** The last rollouts would close the job, so the host kept them from its replicas.

**Fix.** From format 13, their shards' checkpoints have them meanwhile, and a later host counts them.

**What is left.** If the team closes or cancels the job during the wait, its result lacks those rollouts, and a `from_job` lists them as lost and runs them again. Ending that needs replicas that can put off a close.

**Tests.** `test_its_last_scores_outlast_both_their_workers_and_their_host`, and `tests/known_issues/test_waiting_jobs.py` for what is left.
