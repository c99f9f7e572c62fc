# `--where` left false missing shards

Found by an independent test of files, run by a model (`files-where-lists-false-missing`). Coverage was 50% with all of a
model's records.

**Cause.** A record's place in the whole file was its shard.

**Fix.** The chosen records are numbered.

**Test.** In `tests/formats/test_rivals.py`: `test_records_that_where_leaves_out_are_not_missing`.
