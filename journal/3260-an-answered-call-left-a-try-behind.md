# An answered call left a try behind

Found by an independent test of the guards, run by a model: `guards-refused-delete-acts-later`.

**How it showed.** A `delete` went to a paused node, was sent again to another, and got 409 because its job was running. When the node woke, it erased the job's final result.

**Cause.** The SDK hung up on a call's other tries only after a 404 or a 422.

**Fix.** It now hangs up on them after any refusal of a change, and after any answer to a change that names no generation. A hang-up can be delayed too, which entry 3270 deals with.

**Test.** `tests/client/test_failover.py`, `test_a_change_that_another_node_has_answered_is_hung_up_on_at_the_silent_one`.
