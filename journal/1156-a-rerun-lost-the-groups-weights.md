# A rerun of one lm-eval task lost its group's weights

Found by an independent test of files, run by a model: `files2-lm-eval-rerun-loses-weights`.

**How it showed.** A group that weighs its tasks alike should have gone from 0.55 to 0.60, and went to 0.845.

**Cause.** The weights were inferred by holding the group's old figure against the new scores.

**Fix.** It is held against the figures of its own run's tasks, in the latest run that has the group.

**Tests.** `test_a_rerun_of_one_lm_eval_task_keeps_its_groups_weights` in `tests/formats/test_same_run.py`.
