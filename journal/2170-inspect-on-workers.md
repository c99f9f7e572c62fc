# Hundreds of Inspect rollouts in one process

**Problem.** `ShardFunction` needs a process for each running shard, since Inspect allows one evaluation in a process. In a trial of 0.9.0, 256 rollouts took
66 processes, 10.4 GB and 516 s of CPU, against 232 MB and 40 s for plain Inspect. A kill lost all 60 finished epochs.

**Options.** Only the last was built and measured.

- An `eval_async` for each rollout. Inspect refuses a second one at once.
- Gathering rollouts into batches. Each batch would wait for its slowest, and the wait would count as the next rollouts' length.
- One evaluation, fed as rollouts come. Each job is a task with a `SampleSource`, and `enqueue_sample(epoch=...)` adds one epoch.

**Figures,** from `benchmarks/inspect_cost.py`, on four cores of a busy machine. Each cell is peak PSS and CPU.

| 256 at once | Plain | Live | Worker |
|---|---|---|---|
| 256 rollouts of 10 calls, run 1 | 274 MB, 21.1 s | 278 MB, 22.1 s | 309 MB, 19.1 s |
| Run 2 | 273 MB, 16.6 s | 278 MB, 16.6 s | 308 MB, 17.9 s |
| Run 3 | 274 MB, 23.5 s | 278 MB, 21.6 s | 308 MB, 22.8 s |
| 2,048 rollouts of 1 call, one run | 236 MB, 36.5 s | 243 MB, 48.8 s | 258 MB, 49.2 s |

**Choices within it.**

- A log ends as soon as it has no running rollout, and that rollout waits for the write. An idle timer would give fewer logs, but a worker kills its process
  once the last rollout returns, which would lose up to nine transcripts. A rollout that runs alone pays 0.12 s for its evaluation and log.
- Inspect fails a task that gets one sample and epoch twice. So a retry on the same worker opens another log.
- `ShardFunction` stays a shard function. As a rollout function, `--slots 8` would have run 8 epochs at once in place of 8 samples, and a scheduler deals every
  shard the same number of rollouts, which is wrong for clusters of several sizes.
- A job may set generation options. An address or `model_args` would let any submitter take the worker's API key, so the worker must allow those.

**What failed.** The first version used the live run's early-stopping gate, and Inspect does not support that with a `SampleSource`. A hook now notes each start.
A log's location is relative to the current folder, so the first `uri`s led nowhere.
