# A redone worker's report hid rollouts

Found by a model that was fixing the SDK, which left a test that was expected to fail.

**How it showed.** After a worker's redo, its whole report of the old generation arrived for a shard that the redo had not voided. It beat another worker's single rollouts.

**Cause.** Such reports came last only within a cell, and a whole report and a single rollout are in different cells.

**Fix.** By the mechanism of entry 3650, a table drops such a report once its shard's single rollouts are all in, and one that is not outdated has a score. Until then it counts, as it would with no rival. `from_job` leaves out a late report by the same function. `rollouts.pml` has the rule, and a planted bug. The first version dropped it for any one rollout: see entry 3665.

**Not done.** Refusing every earlier report of a redone worker is simpler, but a worker that was mended may go on with its other shards in the old generation.

**Test.** `tests/reducer/test_ended_rows.py`.
