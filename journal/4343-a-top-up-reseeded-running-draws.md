# A top-up reran a seeded job's running draws, unlisted

**Found** by an independent test of the promises, run by a model (`record-top-up-reseeds-running-draws`).

**How it showed.** A `seeded` job was cancelled while its slow failures ran, and resumed with more rollouts a shard. A true 0.5 came out as 0.65, in 0.60 to 0.72.

**Cause.** A job that adds rollouts has new seeds, so the slow draws got a second chance. But a `seeded` job dropped every lost draw, also those that the earlier job had left.

**Fix.** A job that has been topped up lists the lost draws of each shard that carries any from elsewhere. The script then gives the first draws' mean.

**Cost.** A later plain resume of such a job lists its draws too, since a checkpoint does not say which seeds it had. That only widens the interval.

**Test.** `tests/scheduler/test_resumed_ages.py`.
