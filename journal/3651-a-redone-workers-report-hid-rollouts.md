# A redone worker's report hid rollouts

Found by a model that was fixing the SDK, which left a test that was expected to fail.

**How it showed.** After a worker's redo, its whole report of the old generation arrived for a shard that the redo had not voided. It beat another worker's single rollouts.

**Cause.** Such reports came last only within a cell, and a whole report and a single rollout are in different cells.

**Fix.** By the mechanism of entry 3650, a table drops such a report once its shard has a single rollout that is not outdated. The shard then wants its other rollouts. `from_job` leaves out a late report by the same function. `rollouts.pml` has the rule, and a planted bug.

**Not done.** Refusing every earlier report of a redone worker is simpler, but a worker that was mended may go on with its other shards in the old generation.

**Test.** `tests/reducer/test_ended_rows.py`.
