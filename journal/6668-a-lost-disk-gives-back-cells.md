# A lost disk gives its draws back as cells

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-lost-disk-shrinks-shards`.

## How it showed

Two disks were lost, and one was put back after `accept-loss`, as the runbook says. An open job with no `rollouts_per_shard` then ended final with 11 of 190 rollouts and another mean, and named one of its two versions of the code. If the disk stayed lost, the job was right.

## The cause

`give_back` goes through `top_up`, whose cells have no size and no version.

## The fix

[Draws go back as draws](6700-draws-go-back-as-draws.md). A found disk's pieces are now dated too, or the reports of a copy under a new id would expire at once.

The test is `test_a_result_names_the_code_of_the_scores_that_a_lost_disk_gave_back` in `tests/backup/test_whole_draws.py`.
