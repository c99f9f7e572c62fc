# A copy from between the two fences waited for the fenced node

**Found** by an independent test of the replicas, run by a model: `replicas-copy-after-fence-waits`. [3707](3707-a-copy-from-between-two-fences.md) has the case.
B reboots on a log that still has C as a voter. It waited for C, since B and C might elect each other and overwrite what A holds.

**What 3707 missed.** It saw that B's gate cannot keep C out, since B's etcd dials C itself. But an etcd with no certificate can dial nobody.
A then reads B's messages on a stream that A dialled, and posts its own to B's gate, which refuses anyone else's posts.

**Fix.** A new way to start, *catch up*. It needs two voters, no learner, and A's log to be sound, further than B's and past the fence. B's etcd starts with no certificate, and hears only A.
Once it serves, it has applied the fence, and is restarted as usual. Nothing is written to etcd's files, and no message changed. An empty or damaged log still waits, since such an etcd must dial to begin.

**Model.** `proofs/ledger.pml` has that start, and `restart_needs_nobody` now asks for only one log past the fence. Its four instances hold, the largest in 14 million states. `SECLUDED_HEARS_THE_FENCED` loses a committed entry.

**Result.** In the script, jobs go on 4 s after the reboot.

An independent test of this fix, run by a model, found that a catch-up never ended if A lost its disk meanwhile (`again-ledger-catch-up-never-ends`). It now ends after 8 s, or twice as long each time, and the start is decided again.
That bared an older stall. The empty A listed two members, B's old log had three, and etcd refuses such a start. After a failed run, an empty member now tries the list with the fenced ones. In the model that is `empty_member_starts`.

**Tests.** In `tests/node/test_fenced_members.py`: `test_nodes_reboot_beside_a_fenced_one_on_any_copy_of_one_disk`, and the next, in which C wakes while A stands still. Also `test_guard.py`, `test_direct_posts.py` and `test_stuck_ledger.py`.
