# A cut worker's lost draws, where reports name no worker

**Found** by a model, and left open in [3802](3802-a-cut-workers-lost-draws.md).

**How it showed.** A team's own scheduler mixed workers in each shard, and a wave took a broken one that was then cut. The estimate leaned to slow outcomes by 2.95 standard errors.

**Cause.** Its quick draws left the mean, and its lost ones stayed in the correction.

**Fix.** Its lengths say how many it lost. If its early ends are as long as others' and yet score otherwise, its fault left its lengths alone. It then began as many draws for each early end as the fleet did, and the rest were lost. So many lost draws lose their ages.

Over 30 jobs of 1,500 rollouts on six workers, the bias went from -2.95 to -0.09 where the wave took three, and to -0.41 where it took all. There a tenth of the jobs did not cut the worker.
Under steady preemption it went from -0.95 to -0.34, and from -0.99 to -0.14. None of the other 68 kinds that we ran got worse, by a broken worker that ends at once, or one that no wave took.

**What remains.** If the fault gives the score of the quick outcomes, nothing shows that it left the lengths alone. Steady preemption then leaves a bias of 0.9, inside the interval.

**Test.** `tests/pooling/test_replaced_workers.py`.
