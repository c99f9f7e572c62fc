# An Inspect worker ran its default model

**Found** by an independent test of the connectors, run by a model: `team-inspect-worker-runs-default-model`. A job gave 0.30 for a model that scores 0.80.

**Cause.** Each task was made once, with no active model. A solver that called `get_model()` as it was made kept the default one.

**Fix.** `inspect/making.py` makes a task with a stand-in for the model, and makes it again for each job's model if it asked for that. `model_roles` and `task_args` were ignored in the same way, and now reach the task. Making every task again for every model would repeat each download.

An independent test of this fix, run by a model, found that a cached agent kept the stand-in (`again-tasks-cached-agent-runs-mock`). The stand-in now passes each call to the running job's model.

**Test.** `tests/harnesses/test_inspect_options.py`.
