# Long group names were merged

Found by an independent test of files, run by a model (`files-long-group-names-merged`). Groups at 0 and 1 gave one at 0.5.

**Cause.** Names were cut to 128 characters.

**Fix.** A cut name ends in a hash of the whole.

**Test.** In `tests/formats/test_rivals.py`: `test_long_names_of_groups_stay_apart`.
