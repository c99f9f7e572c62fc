# A late assignment beat its reserve unlisted

**Found** by an independent test of the scheduler under faults, run by a model (`draws-K3-late-answer-beats-copy`).

**How it showed.** A worker was cut off for 3 s. Its draw began 2 s after its reserve, and counted with no loss listed.

**Cause.** A draw is dated from its deal.

**Fix.** If a stand-in was dealt before a draw was first heard of, the rollout lists a lost draw at the least age. Which draw counts still cannot depend on an outcome.

**Tried.** On paper only: dating the draw from its news. Quick outcomes are told differently from slow ones, so that would choose by outcome.

**Test.** `tests/scheduler/test_grants.py`.
