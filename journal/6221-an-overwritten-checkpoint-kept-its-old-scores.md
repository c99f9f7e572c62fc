# An overwritten checkpoint kept its old scores

**Found by** an independent test of a team's workflow, run by a model (`field-overwritten-checkpoint-scores-old`).

**How it showed.** A training run saved to one folder, and submitted an lm-eval job after each save. The second job gave the first weights' 0.2, for 0.9.

**Cause.** A loaded model was known only by its name.

**Fix.** Both connectors put a digest of a local checkpoint's files in the job's `params` and `affinity`, and a worker checks it before and after it loads.
If the submitter lacks the path, a worker compares the files with those that it has loaded. An lm-eval job also has a hash of its tasks' prompts and metrics, which a YAML file can change.

The digest reads 256 pieces of 4 KiB from each file, since a large model would take minutes. So it can miss a change to under 1/256 of a file. Times of files would differ between copies.
Nothing can be done for `@clippool.loads`, whose affinity is the team's own name.

**Tests.** `tests/harnesses/test_lm_eval_identity.py`, and `test_a_worker_loads_only_the_checkpoint_that_was_there_at_the_submit`.
