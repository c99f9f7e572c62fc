# One epoch's file closed a job that planned no rollouts

The rest of `files-report-rollouts-in-parts` ([751](751-report-rollouts-in-parts.md)), which an independent test of files found, run by a model.

**How it showed.** With a spec written by hand, or a token that may only report, the first epoch's file made the job final.

**Cause.** A file was held only against the job's plan, and there was none.

**Fix.** A file whose rows all name the same rollout shows that its author tells rollouts apart, and holds one of them. That is refused where no plan says
that one is all. Cost: such a file of a run with one epoch needs `--whole-shards`, or `rollouts_per_shard=1` in the spec.

**Left, with no fix possible.** A file with no such column, or with epochs 1 and 2, is byte for byte the same whether it is the whole run or half of it.
The whole run must close its job, so the half does. The second `report` exits 1, and says that the job closed with other scores.

**Tests.** `test_a_job_that_plans_no_rollouts_is_not_final_on_one_epoch` in `tests/formats/test_parts.py`. What is left is in `tests/known_issues/test_files.py`.
