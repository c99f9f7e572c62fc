# After an outage, the scheduler took the deadline for past

**Found by** an independent test of workers, run by a model: `workers3-outage-ends-replicate-waits`.

**How it showed.** Every node was down for 50 s. A `replicate` job with a deadline of 50 s then gave 0.25 for a true 0.5.

**Cause.** The scheduler took a job's age from wall clocks, but time spent down does not count toward a deadline. Near the deadline no record waits for a rival.

**Fix.** The age is the replicas', and comes with each read of the job's reports. Restarts near the deadline, and the holding back of a last shard, go by it too.

**Test:** `tests/scheduler/test_races.py` and `tests/reducer/test_so_far.py`.
