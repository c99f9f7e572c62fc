# A task that scores as HumanEval does never got a score

**Found** by an independent test of the connectors, run by a model: `team-lm-eval-humaneval-never-runs`. Each shard failed after the model had run.

**Cause.** The job's metric had the function's name, but the harness names a dict's scores by its keys.

**Fix.** The function's name stands for its first key, and `metrics` may name keys. We did not find the keys by a trial call, since a metric may run code or pay a grader.

**Test.** `tests/harnesses/test_lm_eval.py`.
