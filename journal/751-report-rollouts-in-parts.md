# A job was final on the first epoch's file

Found by an independent test of files, run by a model (`files-report-rollouts-in-parts`). With one file an epoch, both
commands said "saved" and the job was final at 0.4 for 0.6.

**Cause.** A report is of a whole shard, and nothing compared its size with the plan.

**Fix.** `rollouts_per_shard` alone cannot tell a part from an uneven whole, so a printed spec now has each shard's size in
`params`, and a smaller shard is refused (`--whole-shards` overrides). Under another spec, up to 2% of absent rollouts are
sent as unscored and more is refused. A printed spec also has the fingerprints of files that replace each other's scores,
which must go together. Scores that a closed job did not count now fail the command. Cost: a printed spec that is reused for
other uneven files needs `--whole-shards`.

For a job that plans no `rollouts_per_shard`, see [1150](1150-one-epoch-of-an-unplanned-job.md).

**Test.** In `tests/formats/test_parts.py`: `test_one_file_an_epoch_is_refused_until_all_are_given`,
`test_a_file_that_another_replaces_does_not_go_alone`, `test_scores_that_a_closed_job_did_not_count_are_not_called_saved`.
