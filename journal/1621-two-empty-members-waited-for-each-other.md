# Two empty ledger members waited for each other

**Found by** an independent test of the operator's tools, run by a model: `ops7-recover-two-empty-members-hangs`.

**How it showed.** With five members, one disk left and two started empty, `recover --without` never ended. Two empty disks that joined together on slow links met the same fate in 3 of 40 tries (`ops7-two-empty-disks-deadlock-ledger`).

**Cause.** An etcd with no log asks its peers who the members are, with no time-out, and does not serve its own port until then. Nothing ended a member that never served.

**Fix.** A member that has no log after 8 to 16 s is ended, and starts again by the guard's rules. The time is drawn at random so that one goes first, and doubles so that a slow start gets to its end. Starting them in turn was not possible, since no report shows when the first is past that step.

**Test:** `test_a_member_that_never_gets_as_far_as_its_log_is_ended` in `tests/node/test_slow_join.py`.
