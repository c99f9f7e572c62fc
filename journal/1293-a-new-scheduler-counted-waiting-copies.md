# A new scheduler counted copies that were waiting for their first attempts

**Found by** a model that followed a lead from reading the code: `workers2-failover-favours-quick-copy`. 0.7.0 has it too.

**How it showed.** Under `replicate:2`, a pass took 7 s and a failure 20 s, and rollouts ignored their seeds. The scheduler's node was killed midway. The result was 0.656, where first attempts give 0.5.

**Cause.** A new scheduler learns of attempts as their workers speak. If a finished copy spoke first, it had no known rival, and counted at once.

**Fix** (`scheduler/races.py`). In a shard that it did not deal, a record of any attempt but the first waits one lease of 5 s, as for any silent worker. Then the usual rules apply. The same script gives 0.5.

**Cost.** Such a job may end up to 5 s later after its scheduler moves.

**Still open,** and seen on the way with no fault at all. A worker that draws three outcomes in a row of over 3 typical times is taken for slow, and its other first attempts are no longer awaited.
With failures 6 times as long as passes, three real jobs of 32 shards gave 0.53, 0.66 and 0.53 for 0.5. The cause was traced in virtual time. Two histories: a worker's last three shards were long, and a fourth still runs after its copy has finished.
The worker has turned slow, and must not hold the job. Or it drew four slow outcomes.

**Test:** `tests/scheduler/test_races.py`. The open case is in `tests/known_issues/test_workers.py`.
