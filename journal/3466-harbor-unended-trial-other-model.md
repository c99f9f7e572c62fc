# Harbor's unended trials went to another model

**Found.** Script `public-harbor-unended-trial-other-model`, from an independent test of public result files, run by a model.

**How it showed.** A model that had ended 14 trials of 20 showed full coverage.

**Cause.** An unended trial took the model of any finished trial of its task.

**Fix.** It takes its own config's, and unstarted trials are shared among each job's models.

**Test.** `tests/formats/test_several_runs.py`.
