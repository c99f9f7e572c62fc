# A redone worker counted for the shards that it was running

**Found by** an independent test of workers, run by a model: `workers-redo-worker-still-counts`.

**How it showed.** The result listed the worker in `redone`, and read 0.833 for a true 1.

**Cause.** The redo changed only who was dealt to.

**Fix.** The scheduler stops its attempts and ignores its news. A report that slips in before the scheduler hears is caught by the proposer, as for
[rulings](652-ban-then-close.md).

**Test:** `tests/scheduler/test_own_scores.py`.
