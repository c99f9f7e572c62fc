# What a large job costs its scheduler

**Problem.** A job may have 100,000 rollouts running, and its reducer also votes, with a time-out of 0.12 s. Each sweep looked at all of them in one turn.

The figures are single runs of `python -m benchmarks.scheduling_job`, four processes on four cores. They count only the job's own logic, with no garbage collection.

| Shards x rollouts, on slots | Before: µs a score, longest tick | After |
|---|---|---|
| 300,000 x 1, on 100,000 | 154, 914 ms | 138, 90 ms |
| 50,000 x 20, on 100,000 | Not done in 100 s | 64, 75 ms |
| 100 x 1,000, on 30,000 | Not done in 100 s | 113, 14 ms |

The changes were not measured apart.

- A sweep is a generator that takes 1,500 attempts at each tick. Loading a job is sliced in the same way.
- Workers' speeds are compared 4,096 draws at a time, each part beside a sample of the rest. At most 65,536 finished draws are kept.
- A death, or a ban, finds that worker's shards in an index.
- A shard's gaps are worked out again only if an attempt ends early. Before, each start and each end sorted all of the shard's attempts.
- The test of an attempt against its shard's other draws was 72% of the last wave's review. It now first asks whether the attempt is slow for the job at all.

For many small jobs, workers are compared at most three times in a mean draw's time while other jobs wait, and only paces that changed are sent on.

**What is left.** The longest ticks are still far above 5 ms. They were not profiled, and a sweep still copies the list of attempts and the table of lengths whole. A score costs 40 to 75 µs to hear, in Python. A checkpoint is written whole, so a shard with
thousands of attempts at once pays for each of them again at every write.
