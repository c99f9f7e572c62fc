# A restarted node served a deleted job

Found by an independent test of the replicas, run by a model: `replicas-restart-serves-deleted-job`.

**How it showed.** In its first moments a node gave a deleted job's labels, and an empty list of its rollouts.

**Cause.** Deletions were checked only for jobs that the node knew as closed, and each route had to notice a tombstone itself.

**Fix.** One check follows every read under a job's path, for open jobs too.

**Test.** `tests/security/test_ended_access.py`, with a job that was open when its node was cut off.
