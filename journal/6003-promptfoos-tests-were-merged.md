# promptfoo's tests were merged

An independent test of the readers of files, run by a model, found it (`field-promptfoo-tests-merged`). Tests that differed only in `providerOutput` were one task, so 0.9 read as 0.09.

**Cause.** A test was named by its description, variables and assertions alone.

**Fix.** Where one run has tests of one name that differ in any other field but `metadata`, a digest of those fields joins their names.
Putting it in every name would have renamed the shards of stored jobs, and unpaired two models' logged answers to the same tests.

**Test.** `test_promptfoos_tests_differ_in_any_of_their_fields` in `tests/formats/test_left_out_files.py`.
