# A stopped copy ended its neighbour

**Found by** seed 2 of the seeded net with goals, once other changes had moved its timing. It has no script.

**How it showed.** A living worker's copy of a rollout was lost as `unaccounted`.

**The cause.** Copies of two rollouts of one shard were granted to a generator's worker one after the other. The leader had them as two runs, and the worker joined the second to the first one's call. The second became needless before it began, and its stop ended that call.

**The fix.** The leader stops such a copy only once it has begun, or its worker has no other draw of that shard.

**The test** is `test_no_fault_changes_where_a_job_stops[2]`, which failed without it. Some 300 fleets of the scheduler's own tests, with no faults, did not show it, so it has no test that is sure to outlast a change of timing.
