# A worker that tells of each draw

**Problem.** The first draw to start must count ([1700](1700-one-design-for-draws-rollouts-and-the-lab.md)). The worker
knew only a count of yields and a final record, and ran one shard in each process. Its logic was spread over coroutines, so
simulations had to imitate it.

## Who decides that a rollout starts

A tail may be dealt again only if its worker will never start it. The options were reasoned, and only the last was built.

| Option | Against it |
|---|---|
| The scheduler grants each start | A round trip for each rollout, and an outage stops all work |
| The worker's main process grants each start | Two wake-ups for each rollout, and a paused main process stops its children |
| A page of shared memory | It needs a lock between processes, which a crash can leave held |
| **The task's process decides, and the main process repeats its word** | Code that holds the GIL delays the answer, which costs time only |

`Cursor` takes a score and starts the next rollout in one step, under the lock that a trim also takes. Simulated workers use the same class.

## Shard functions

The seeds are a tuple that notes each read. A generator is in step while it reads one seed for each score.

- Scores of a function that is not in step are not told singly. It may yield in order of completion, so a position would mean "the third quickest".
- A tail is given up as soon as the first seed is read. Waiting for the first score would cost a whole shard's time on a worker that is 20 times slow.
- The last draw waits for the function's end. Otherwise the shard is saved, and the attempt stopped, during the code after the last `yield`.

## Stopping

The default time to clean up went from 2 s to 60 s: Docker waits 10 s for each container, and Kubernetes 30 s for a pod. Only an
attempt that is still cleaning up uses it. A task's process now also cleans up when its worker is killed.

A stuck thread ends only with its process. Killing that would lose up to 4,095 sound draws, and draining it first would idle
its slots. So a new process takes the slots as they come free, and the old one is killed after its last rollout.

A first version timed a draw out as soon as its timer fired. After a pause of the main process, the timer can fire before a
score that came in time is read, and `score_on_timeout` would then replace it. A late timer now waits 0.25 s first.

## Figures

One real worker and three nodes shared four cores of a busy machine. Memory is the resident size of both of the worker's processes.

| Rollouts at once, each sleeping for 3 s | Memory |
|---|---|
| 2,000, `async` | 81 MB |
| 4,096, `async` | 94 MB |
| 2,000, in threads | 120 MB |

| Rollouts that do nothing, on one slot, under the earlier scheduler | Earlier worker, one run | This one, three runs |
|---|---|---|
| Generator, 1,000 shards of 20 | 3.3 s | 2.0 to 2.6 s |
| List, 1,000 shards of 20 | 1.6 s | 2.1 to 2.4 s |
| Generator, 2 shards of 100,000 | 1.6 s | 2.8 to 3.6 s |
| List, 2 shards of 100,000 | 1.3 s | 1.5 to 2.4 s |

The first two rows are mostly noise. Telling of each draw costs about 25 µs of CPU for each score.
