# Single rollouts on the replicas

**Problem.** Teams and our scheduler must be able to save each rollout as it ends, with all the promises that reports have, and
with no second path of replication. [1700](1700-one-design-for-draws-rollouts-and-the-lab.md) chose more cells in the job's table.
This entry has what that left open. All times are from one machine whose load average was 40 to 50, with three reducers and the
sender on four cores.

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| How a replica knows a rollout | Three reserved negative values of `n`. No message changed | A flag on the frame. Stored rows, late rows and backups have no frame, so they would need the spec to be read |
| Who finds its cell | The reducer that receives it, from the cached spec. It also checks ranges, teams and tokens | The replica. Then `merge`, `resolve` and every bitmap would need the job's layout |
| Where a loss goes before its stand-in ends | A third range, allocated at the first such row. The longest list has the lowest attempt, so the usual order picks it | The rollout's own cell, with a low rank. "Has a row" would stop meaning "is done", and anti-entropy compares only which cells have rows |
| What is sealed and archived | The cells. Every reader folds | The folded reports too. That is a second copy for the digest, repair and backups to cover |
| Which shards are complete | A count for each shard, kept by `_place.c` | A sum over the bitmap at each review. A job with a goal is reviewed at every frame |
| A whole report beside single rollouts | The whole report counts, and is flagged if it is known to differ | Rank them by attempt and stamp. A generator that ends early has only its whole report to say so, and a partial shard must not beat that |

A replica keeps the rollouts that a whole report beats, and a worker's redo voids them too. `proofs/rollouts.pml` shows why: the whole
report may be on one replica only, so the redo's quorum sees it and the closing quorum does not. Both shortcuts are planted bugs there.
That model was written after the code.

A goal's early looks read only complete shards, in the replica, in `wanted` and in the result. The last look reads partial ones as short.
`Result.partial` records them, since `verify` could not tell a partial shard from one with unscored rollouts.

## The fold

The figures must equal `summarize`'s to the bit. numpy's sums do not, so each shard's row goes through `math.fsum` by `map`. Sums of
small multiples of 1/256, such as passes, are exact in any order and skip that. `summarize` now multiplies where it used `** 2`, which
goes through the C library's `pow`.

| 20 timed rollouts a shard, in one process | 40,000 | 2,000,000 |
|---|---|---|
| `model/folding.py`, a shard at a time, given ready objects | 27 ms | not run |
| Vectorised, one worker a shard | 6.8 ms | 0.39 s |
| Vectorised, each rollout by one of 500 workers | 11.8 ms | 0.69 s |
| Vectorised, with a `uri` on each, first version | 38 ms | 4.1 s |

A `uri` gives each rollout a `Provenance` of its own. The first fold read them all, and the pooler pickled them all for its process.
The cost model also took their bytes for listed draws, so 40,000 went to a process. Now such a row carries a hash of the rest of its
source, and the fold reads one source for each hash. These changes were measured only together: closing 2,000,000 fell from 20.8 s to
7.9 s, and 40,000 from 0.31 s to 0.21 s. What remains was not profiled. Each replica still builds a dict of all the sources for its
snapshot, so the next step would be to keep uris in a byte arena.

## Figures

From `benchmarks/single_rollouts.py`, one run each. CPU is that of all three reducers, and memory is one replica's.

| Jobs × rollouts | CPU a rollout | Memory a rollout | Last score to result | Longest stall |
|---|---|---|---|---|
| 2,000 × 400, timed | 14.5 µs | 70 B | 0.010 s, worst 0.021 | 0.008 s |
| 25 × 40,000, timed | 8.8 µs | 68 B | 0.049 s, worst 0.076 | 0.007 s |
| 1 × 1,000,000, timed | 6.0 µs | 67 B | 1.2 s | 0.017 s |
| 1 × 2,000,000, timed | 6.1 and 7.4 µs | 67 B | 2.1 and 2.8 s | 0.05 s |
| 25 × 40,000, with uris | 26 µs | 500 B | 0.21 s, worst 0.59 | 0.07 s |
| 1 × 2,000,000, with uris | 23 µs | 540 B | 7.9 s | 0.25 s |

With 2,000,000 open, a status took 0.06 to 0.12 s, a peek 3.2 s, a worker's redo 0.3 s and a `from_job` 2.6 s. The longest stall among those was
0.24 s, in the `from_job`. Filling a job of 1,000,000 with a goal in 7 s stalled a reducer for 0.2 s.

Whole reports cost the same within the noise. In three alternating runs in one process, placing a report took 38 to 43 ns before and 40 to
45 ns after. Closing 2,000 took 0.58 to 0.63 ms before and 0.60 to 0.64 ms after.

## Memory

Nothing in a spec says whether its team will send single rollouts, and charging every job for them would cut the cluster's room for
whole-shard jobs twentyfold. So only a job with a task is charged when it is admitted. Any other is charged as its table and its
provenance grow, which turns later submits away. Past one and a half times the limit, its first rollouts are `unavailable`.

## What went wrong

- The column of counts did not grow with the table's other columns. The second job of 2,000,000 made `_place.c` write past its end, and
  every replica crashed. No small test could see it, since the columns start at four million cells. `test_rollout_cells.py` starts them small.
- The seeded simulation found a sound disk that was distrusted, in 2 of about 820 schedules. Two rivals in one batch have one stamp, and the first to arrive
  wins. A replay met the loser first, in a recovery's copy of outranked rows, so it rebuilt other reports than the accepted result named.
  Whole reports had the same flaw. The loser of a tie now gets the next stamp.
- It also found, in 1 of 400, a counted rollout whose resend was refused as late. Two replicas had the result and had yet to copy its rows, and took
  "not found" for "not counted". The result itself now answers for complete and missing shards. For a partial one, such a replica abstains.
