# A printed spec gave an incomplete job

Found by an independent test of files, run by a model (`files-print-spec-incomplete`). With 5% of scores empty, the job had
no figures.

**Cause.** It kept the default `min_coverage`, where `pool` has none.

**Fix.** It has the files' own coverage if that is lower, and `close="manual"`, so that it is not closed between two parts.

**Test.** In `tests/formats/test_parts.py`: `test_a_printed_spec_ends_with_as_many_unscored_rollouts_as_its_files_have`.
