# Large scores of one or two shards were absurd

**Found.** Script `figures-small-job-drops-large-scores`, from an independent test of the figures, run by a model.

**How it showed.** Two shared shards lost every count of tokens over 100,000, and both workers were named.

**Cause.** The usual size was that of the third largest report, and so 0.

**Fix.** With under three reports, it is that of the median one. `plain_mean` is of the scores as reported.

**Test.** `tests/pooling/test_replaced_workers.py`.
