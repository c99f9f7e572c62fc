# A printed spec forgot `--shard-by`

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-report-forgets-shard-by`.

**How it showed.** `report` without the option stored the file's batches as the job's tasks: 0.75 for 0.5.

**Cause.** The spec kept the other options that choose scores, but not this one.

**Fix.** It keeps it, for any file that has such a column.

**Test:** `test_a_printed_spec_keeps_its_column_of_shards` in `tests/formats/test_parts.py`.
