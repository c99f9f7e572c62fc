# An lm-eval group was weighed by size

**Found by** an independent test of the connectors, run by a model (`runner-lm-eval-group-weighs-by-size`).

**How it showed.** A group had `weight_by_size: false` for `acc_norm`. The harness gave 0.50, and the job 0.10.

**Cause.** Only the group's entry for the tasks' first metric was read.

**Fix.** The first of the job's metrics that the group aggregates decides. A job weighs all its metrics in one way, so one that the group weighs otherwise is left out, or refused if it was asked for.

**Test.** `tests/harnesses/test_lm_eval_identity.py`.
