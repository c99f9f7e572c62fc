# What a review of these fixes found

Scripts: again-spool-tags-of-absent-task-land-on-others, again-spool-lists-of-other-benchmarks-pair, again-spool-empty-failure-class-voids-rows, again-spool-inspect-same-questions-refused, again-spool-inspect-same-input-other-choices-paired and again-spool-old-node-revives-spooled-failure. Found by an independent test of the fixes of journals 3750 to 3761, run by a model. All but the fifth were regressions, and were never released.

- A tag's row for an absent suite fell back to its bare id. With a `task` beside it, an id now counts only in that suite.
- An unlisted instance stood for any id, also of another benchmark. Both sides must now have one size, the ids must fit in it, and two lists must not share far fewer passes than chance gives.
- NaN and NA passed for a class of failure.
- A job's own numeric ids, or one mended target, made its questions pass for others. A job now says whether its ids count from 1, and has a hash of all its questions without their targets. A question is also known beside other documents.
- Samples with one text were keyed by their ids. Their choices and pictures now count.
- A node of 0.13 ignores a spooled failure's time, and its answer passed for the generation of that time. That has a field of its own now.

**Tests.** `tests/formats/test_ordinary_files.py`, `tests/analysis/test_inspect_sides.py` and `tests/client/test_failures_lifecycle.py`.
