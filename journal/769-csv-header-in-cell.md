# A table in an answer was taken for the header

Found by an independent test of files, run by a model (`files-csv-header-in-cell`). A valid CSV was refused.

**Cause.** Each physical line was tried under each separator.

**Fix.** Text within an earlier header's rows is no candidate.

**Test.** In `tests/formats/test_layouts.py`: `test_a_table_in_an_answer_is_not_the_header`.
