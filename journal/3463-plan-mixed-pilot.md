# A mixed pilot halved the plan

**Found.** Script `figures-plan-mixed-pilot`, from an independent test of the figures, run by a model.

**How it showed.** A plan for a power of 80% had 55%.

**Cause.** The job with ten rollouts kept its smaller noise in a plan for one.

**Fix.** Its noise is scaled to one rollout.

**Test.** `tests/analysis/test_awkward_scores.py`.
