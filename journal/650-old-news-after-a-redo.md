# A score from before a redo was stored as the rerun

**Found by** an independent test of workers, run by a model: `workers-redo-keeps-old-report`.

**How it showed.** A final result held the old score of a redone shard, in 13 of 881 jobs of a random load.

**Cause.** After a redo, attempts' numbers repeat. News was matched by shard, number and worker, and stamped with the new attempt's generation.

**Fix.** An attempt's identity includes its ticket's generation: in news, fragments, ended attempts and the count of rollouts. An order names the
ticket after a redo, so a worker tells the two apart.

**Test:** `tests/scheduler/test_own_scores.py`.
