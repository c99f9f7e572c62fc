# An object of columns became one shard

Found by an independent test of files, run by a model (`files-json-columns-with-scalar`). A standard error of 0.035 for
0.167.

**Cause.** Every value had to be a list.

**Fix.** A plain value is that of every record.

**Test.** In `tests/formats/test_layouts.py`: `test_a_plain_value_may_stand_beside_columns`.
