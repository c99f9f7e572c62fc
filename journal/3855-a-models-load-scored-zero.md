# A model's load scored zero

Found by an independent test of the connectors, run by a model: `harness-inspect-model-load-scores-zero`.

**How it showed.** A provider loaded weights for 6 s. Rollouts timed out meanwhile and got the declared 0, so a true 1 was final at 0.38 to 0.67.

**Cause.** Entry 3504 took the making of a task out of its rollouts. A worker then counted as ready for every model.

**Fix.** That of entry 3854: a worker is ready for a model once it has made the task with it.

**Test.** `test_each_new_model_is_loaded_outside_its_rollouts`.
