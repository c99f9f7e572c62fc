# A generator's reused dict gave every rollout the last score

Found by an independent test of the clients, run by a model (`clients-scores-read-too-late`). A job was final at 0.0, where its scores' mean was 0.75.

**Cause.** `summarize_rollouts` listed the generator before it read any value.

**Fix.** Each score is copied as it is yielded, whether it is a dict or an array.

**Test.** `test_each_score_is_read_as_it_is_yielded` in `tests/client/test_what_is_a_score.py`.
