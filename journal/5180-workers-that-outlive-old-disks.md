# Workers that outlive a restore, or a return to old disks

A `Hello` denies each earlier grant that it does not list. That is sound only while the store keeps every end that it has acknowledged.
If the table goes back, the quick draws that their workers have forgotten are denied and run again, while the slow ones go on and count.

| The table comes from | What happens |
|---|---|
| A restore into a cluster that lacks the job | Sound. The job is interrupted, no leader reads its rows, and every rollout that it lacks is an unknown draw. |
| Old disks, then a restore that adds a score | Sound. The restore adds cells and no rows, and marks the shards that were not complete. A denied draw's rerun is then listed. |
| Old disks, with no restore or one that adds no score | **Biased.** Nothing is marked. |

In a cell with a scripted store, 1,000 draws ran at once. Half passed in 1 s, and the rest failed in 30 s. A takeover after 3 s gave a pass rate of 0.504.
With the table put back to its grants it gave 0.242, with 504 draws denied and none listed. That is the worst case, since the whole job was running.
It takes more bad disks than the promises assume. `tests/known_issues/test_restored_draws.py` has it.

Neither of these cures has been tried:

- **Lose an omitted grant whose age nobody remembers, instead of denying it.** Ages are also forgotten at a restart of all nodes, and when a replica catches up.
  So grants that never arrived would widen intervals after faults that lose nothing.
- **Have `accept-loss` mark the open jobs of the partitions that it lets go on,** with `as_forgotten`, as a restore does. This is the cause, and it would also list the draws whose grants were lost.
  The mark must be saved before such a job can close. The test would then move to reducers, since the cell would still deny those draws.
