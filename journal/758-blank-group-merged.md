# A blank group joined another

Found by an independent test of files, run by a model (`files-blank-group-merged`). Clean rows with a blank group were pooled
into `typos`.

**Cause.** Every blank was taken for a merged cell.

**Fix.** Blanks that all come first, or repeat a rollout, are `(none)`. With rollout ids that differ they are filled, with a
note. Otherwise the file is refused. One task in two groups that only look alike is refused too.

**Test.** In `tests/formats/test_layouts.py`: `test_a_blank_group_joins_no_other_in_silence`,
`test_a_group_that_is_typed_in_two_ways_splits_no_task`.
