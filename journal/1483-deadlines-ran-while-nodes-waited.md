# After a power cut, deadlines ran while two nodes waited for the third

**Found by** an independent test of the core, run by a model: `core5-staggered-return-burns-deadline`.

**How it showed.** No report could be saved in that time, and the job closed as incomplete when the third returned.

**Cause.** A replica's clock for a job ran from the replay of its log.

**Fix.** It stands until the replica can vote. A peer that stayed up still gives it the true age.

**Cost.** That replica's deadline is late by the time from its last copy to its first vote.

**Test:** `test_a_deadline_stands_still_while_restarted_nodes_wait_for_the_last` in `tests/reducer/test_generations.py`.
