# An Inspect task kept its first model

Found by an independent test of the connectors, run by a model: `harness-inspect-solver-keeps-first-model`.

**How it showed.** A solver kept the model that it first resolved. Two models that score 0.8 and 0.2 both got 0.8, and the gate passed the worse.

**Cause.** A worker made a task once for all models, unless it asked for its model while it was made.

**Fix.** It is made again for each model, as Inspect does. Each making's samples are matched to the plan's by their questions.

**What failed.** Sharing all samples. An independent test had a temporary folder in both the samples and the scorer, and a true 1 became 0 (`again-tasks-remade-task-loses-its-samples`; `test_a_task_that_is_made_again_runs_the_samples_that_it_was_made_with`).

A second test broke the matching: a dataset that the module keeps gains ids in place, and arrays cannot be compared (`third-tasks-kept-dataset-refused`, `third-tasks-array-in-metadata-fails`; `test_a_task_may_keep_its_dataset_or_draw_it_anew_and_have_arrays_in_it`).

**Cost.** A task's function runs once more for each model and set of options, and the worker keeps each one's samples.

**Test.** `test_what_a_task_keeps_of_one_model_does_not_serve_the_next`.
