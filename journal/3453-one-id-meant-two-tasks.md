# One id meant two tasks

**Found.** Script `public-compare-pairs-other-domain` and `public-regressed-pairs-shuffled-ids`, from an independent test of public result files, run by a model.

**How it showed.** Task 7 of one domain was paired with task 7 of another, and shuffled samples with each other.

**Cause.** An evaluation kept neither its lone suite nor its samples' inputs.

**Fix.** It keeps both. Numbered tasks of other suites do not pair. Samples pair by their inputs if any has moved to another id, or the task has another name.

**Test.** `tests/analysis/test_unlike_sides.py` and `tests/analysis/test_inspect_sides.py`.
