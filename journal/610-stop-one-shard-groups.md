# Groups of one shard had no spread

Found by an independent test of the statistics, run by a model. Script: `numbers-stop-one-shard-groups`.

**Showed as:** a stopped job's interval covered about 55%. Jobs planned with such groups had the same fault.

**Cause:** a group of one shard was given only its rollouts' error.

**Fix:** three or more such groups are read as one, and fewer borrow the other groups' spread. Outside a look, one shard of 100 rollouts or more is taken for a whole suite, so that a table of suites keeps its errors. Waiting for two shards of each group was not built: a group of two gets its second at 75% of the order, which stored results depend on.

**Test:** `a_look_with_one_shard_of_each_small_group` in `tests/pooling/test_hard_cases.py`, and `groups_of_one_shard`
