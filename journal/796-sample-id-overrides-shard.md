# A counter under `sample_id` overrode the shard numbers

Found by an independent test of this release's fixes to files, run by a model (`files-sample-id-overrides-shard`). In a job
whose names are numbers, two groups were swapped. 0.5.1 did not have it.

**Cause.** Any id that the job had as a name won over the file's `shard` column.

**Fix.** Ids that are numbers never win. If they all fit the job's names too, and differ, the file is refused.

**Test.** `test_ids_that_are_numbers_do_not_override_a_shard_column` in `tests/formats/test_parts.py`.
