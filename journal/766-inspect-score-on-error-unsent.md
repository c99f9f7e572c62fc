# Scores of crashed samples were not sent

Found by an independent test of files, run by a model (`files-inspect-score-on-error-unsent`). With `score_on_error`, the job
stayed empty.

**Cause.** The log was sent only if some sample had no error.

**Fix.** It is sent if some sample has a score.

**Test.** In `tests/formats/test_same_run.py`: `test_scores_of_samples_that_all_crashed_are_sent`.
