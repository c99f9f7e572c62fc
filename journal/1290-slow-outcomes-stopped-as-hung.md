# Slow failures were stopped as hung, and drawn again

**Found by** an independent test of workers, run by a model: `workers3-hang-restart-favours-quick-outcome`.

**How it showed.** Rollouts ignored their seeds, a pass took 0.1 s and a failure 15 s. Even under `none`, the result was 0.97 for a true 0.85.

**Cause.** The limit on a hang stopped each failure at 10 s, so the job never learned that one could end. Its rerun usually passed.

**The attempt,** which was [undone](1292-three-fixes-to-the-scheduler-undone.md). When [many shards](1286-hedge-replaced-slow-outcomes.md) on sound workers near the limit, they get 10 times as long. Once one has finished or run out of time, the job goes by its longest finished shard.

**Cost.** A job in which that many attempts really hang waits so long once. With 30 of 100 shards of 1 s hung, that is about 200 s. A wait of a quarter of the deadline was tried first, and would have made it 15 minutes.

**Still open,** as in 0.7.0. Two histories: a sixth of the attempts have been silent for as long as the job will wait. They hang, or they would fail a moment later. Any finite wait leaves that pair.

**Test:** the open cases are in `tests/known_issues/test_workers.py`.
