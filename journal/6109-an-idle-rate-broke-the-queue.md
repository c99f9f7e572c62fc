# An idle rate broke the queue

**Found by** a record of calls under faults on five nodes, checked by a model's rules, after [6101](6101-what-a-new-leader-did-not-read.md). It has no script. The bug was new in this release.

**How it showed.** A leader logged "a read of task failed", for a read of the queue.

**The cause.** No active job was under a rate that the leader knew of. `np.bincount` of nothing gives integers even with weights, and `_at_once` added the running draws' ages to that in place.

**The fix.** It adds them into a new array.

**The test** is `test_the_queue_can_be_read_while_the_only_job_under_a_rate_is_set_aside`.
