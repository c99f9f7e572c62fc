# Parts of unlike Inspect runs were mixed

Found by an independent test of files, run by a model: `files2-inspect-disjoint-parts-mixed`, `files2-inspect-reducers-mixed` and `files2-inspect-resume-other-reducer`.

**How it showed.** Two halves of a task with other prompts were pooled as one. So were pass@4 of some samples and the mean of others, from logs and in a resumed live job.

**Cause.** Set-ups were compared only if the logs shared a sample, and the reducer was no part of a set-up.

**Fix.** They are always compared, but for the dataset's name where no sample is shared. Logs with other reducers are refused unless one replaces the other whole, and a live job
has its reducer in `params`. A log that was replaced whole is no longer held against later ones, which had refused ordinary folders.

**Tests.** `test_parts_that_share_no_sample_must_share_their_set_up`, `test_scores_of_two_reducers_are_not_mixed`,
`test_a_run_that_was_replaced_whole_is_not_held_against_later_parts` and `test_another_run_does_not_join_the_job` in `tests/formats/test_same_run.py`.
