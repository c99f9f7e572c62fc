# `remove` of a ledger member on a failed disk never ended

**Script:** `operator-remove-failed-disk-hangs`. **Found by** an independent test of the fix in [810](810-two-removes-shrink-the-ledger.md), run by a model.

**Cause.** A node whose supervisor answered passed for a live member, which stays until its successor votes. etcd takes no successor beside a dead member.

**Fix.** A member is live only if its etcd follows a leader. `cluster ledger` goes by the same.

**Test:** `tests/node/test_removing_a_failed_member.py`.

`operator-ledger-shrinks-onto-failed-disks`, by the same test, had the same cause: `cluster ledger` counted such members toward the new quorum.
