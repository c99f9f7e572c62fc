# A panel that declined was taken for a failed grader

**Found by** an independent test of the fixes to the connectors, run by a model: `sdk10-declined-panel-redrawn` and `sdk10-declined-panel-max`.

**How it showed.** With a `multi_scorer` whose judges score only passes, a resume drew the failures again: 0.72 for a true 0.5. No release had this cause.

**Cause.** Inspect gives such a panel the reason `scoring_failed`, which counted as a fault.

**Fix.** Only `grader_failed` does. A panel whose judges all failed looks the same as one that declined, so it counts as unscored, and the job says if it lacks coverage.

**Test:** the last in `tests/formats/test_inspect_reducers.py`.
