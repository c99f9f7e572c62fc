# Task `7.0` counted beside task `7`

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-float-ids-count-twice`.

**How it showed.** A rerun that pandas had written replaced nothing: 140 shards for 100 tasks.

**Cause.** Ids were compared as text.

**Fix.** Where all of a column's ids are whole numbers, the two spellings are one.

**Test:** `test_an_id_that_became_a_float_is_the_same` in `tests/formats/test_tasks_of_a_shard.py`.
