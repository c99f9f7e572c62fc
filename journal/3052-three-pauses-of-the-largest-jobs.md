# Three pauses of the largest jobs

All figures are from two cores of a busy machine. In `benchmarks/pauses.py`, three nodes share them, so a pause that all replicas have at once is stretched.

| Longest pause | Before | After |
|---|---|---|
| Coverage exactly at `min_coverage` (`pauses.py tie`) | 3,771 and 3,384 ms | 120 and 85 ms |
| Pruning a million names to 600,000, beside 8 jobs of a million shards | 1,057 and 978 ms | 43 and 34 ms |
| The same, beside 25,000 jobs of 400 | 1,605 and 1,316 ms | 98 and 70 ms |
| A result with 500,000 ranges (`pauses.py ranges`), not changed | 45 and 42 ms | 120 ms |

Pruning was timed in one process, in processor time. A case on a cluster did not end within its time-out of 130 s, before or after the change, and we did not find out why.

**The tie.** The running sum is good to 1e-9, so a tie read the whole table. A more exact sum would not do, since the decision must agree to the last bit with the result's own sorted sum of floats.
So `Shortfall` now keeps each short report's lost share as a float, and sums the metrics near the least with the function that the result uses. That doubles its memory, to 128 MB for the largest job.

**Names.** Pruning now marks and deletes in steps. A row enters a table only just after its source is added, so it is enough to spare the sources that were added since the pruning began.
It costs more in all: 1.3 to 1.4 s in the first case, and 5.3 to 5.6 s in the second, where each small table is searched by itself.

**Ranges.** Sending a result in slices would change how results are voted on and logged. We left it, as the pause is the shortest of the three.
The pauses of 0.2 to 0.3 s that were known for a million rollouts with a `uri`, or for 100,000 failures, were not measured again.

**Tests:** `tests/protocol/test_shortfall.py` and `tests/protocol/test_pruning_names.py`.
