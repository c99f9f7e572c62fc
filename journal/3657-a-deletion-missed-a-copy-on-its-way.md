# A deletion missed a copy on its way

Found by an independent test of the core, run by a model. It was a lead from reading the code, with no script.

**How it showed.** A `from_job` that had read its source, and was not yet decided, was missing from the deletion's `copies` while `partial` was false.

**Cause.** `copies` came from a listing, which shows only decided jobs.

**Fix.** Before the listing, the deleting reducer asks every reducer whether it serves such a submit or has an undecided vote on one. If one does, or is silent, the answer is `partial`.

The route's own call landed later than the rest, which an independent test found: `again-calls-deletion-still-misses-copy`.

**Cost.** `partial` is true while any node is away.

**Test.** `tests/reducer/test_missed_deletions.py`.
