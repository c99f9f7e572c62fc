# A disk of an earlier life often joined as it was

**Found** by an independent test of [the folders that are moved aside](4102-deleted-jobs-stayed-aside.md), run by a model: `again-ledger-earlier-life-disk-not-set-aside`. Release 0.14 has it too.

**How it showed.** A node came back on a disk from before the cluster was started afresh. On a busy machine, it kept that disk in over half of the tries, and served the earlier life's result of a job.

**Cause.** A reducer listens to its peers a moment before it adopts its disk's map. A peer's map that came in between was taken, since nothing is unrelated to no map. The disk's own was then the stranger.

**Fix.** Until it has a map, a reducer takes only one of its disk's life.

**Test.** `test_a_peers_map_of_another_life_is_not_taken_before_the_disks_own` in `tests/reducer/test_lost_ledger.py`.
