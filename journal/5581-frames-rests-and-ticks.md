# Frames, rests and ticks: where a worker's CPU went

**The question.** At the main job's full size a rollout cost its worker 565 µs, against a must of 200. What is the limit, and what is the rest?

**Method.** Three cores of a shared machine of 32, with a load of about 30. All sides of a comparison ran at once, 8 to 12 processes of each, on one cluster, with no TLS. They agree within about 2% in one run, and runs differ by 15%.
The beat was held at a large fleet's. `benchmarks/worker_cost.py --floor` runs the like in turn.

| µs a rollout of the main job's function | 256 slots of 8 s | With a `rollout_timeout_s` | 512 slots of 4 s, in a small fleet |
|---|---|---|---|
| A bare `time.sleep` | 54 | | |
| A bare asyncio task and timer | 219, 240 | | 174, 170 |
| The function on bare asyncio: the limit | 268, 291 | | 217, 211 |
| The worker before | 546, 590 | 745, 750 | 460, 446 |
| The worker now | 475, 513 | 491, 502 | 417, 410 |
| Of that, the parent, before and now | 88, 58 | 84, 55 | 80, 80 |

**So 200 is missed, and at the full size's rate a bare task and timer miss it too.** The worker is at 1.8 times its limit. Warm, its process takes 22 µs, so the rest is cold caches: each Python function that a wake-up enters costs 5 to 10 µs.

A rollout wakes its process 1.0 times, and the parent 0.09 times (0.14 before). It makes about 6 system calls: a wait, often a poll, three writes to the journal, which wake nobody, and a look for spending. The parent sends its process one message for each beat, or 25 rollouts.

## What was kept

| Change | Gain alone |
|---|---|
| Each answer changed the beat a little, and each change moved the next frame to a random earlier time. The same share of a beat is now left | The parent: 88 to 58 µs. Frames halved, so the nodes gain too. A constant beat, as in a small fleet, never had the fault |
| With a time limit, a process read all its runs ten times a second, and sampled the cores for each new one. It now reads them when one is due | 737 to 583 µs |
| Ask whether the till has a message, in place of a read that fails | Not measured alone |
| A worker of over 10 tasks *rests* from those with no job, for up to 20 s | 500 idle tasks: 0.03 cores and about 0.3 in the reducers, to 0.005 and 0.056. A first job waits one more round trip |
| lm-eval read its whole data set twice for each shard | 1,000 documents in shards of one: 33 to 1.2 ms each. In shards of 50: 0.80 to 0.24. The harness alone takes 0.09 |

The extra frames had hidden two things. A new fleet's slow worker got its copies up to 0.4 s later without them, so a worker that has finished nothing where it should have is now heard four times as often: 7.0 to 7.1 s in ten phases, where it was 7.0 to 7.3.
And a draining worker could take an answer that was already on its way for the answer to its drain. It now leaves only after a new session's.

## What was tried and dropped

| Change | Gain alone, of about 400 µs in the process | Why not |
|---|---|---|
| Keep the next frame where it was when the beat grows | | A shorter beat squeezes the workers' phases, and nothing spread them again. Workers in step would look like a wave |
| A `_run_once` of our own | 9 | It needs asyncio's private state |
| That, and handles made without their constructors ([the patch](../experiments/cut_event_loop.patch)) | 32 to 42 | The same, in every Python from 3.11 |
| The journal in shared memory | 5 | The first write is dear because it is cold, not because it is a system call |
| Huge pages for the heap | 14 to 31 | It costs memory, and needs another allocator |
| uvloop | 41, with no worker | It cannot say whose callback blocks it, and the worker's package is pure Python |
| `gc.freeze` after the load | About 1, warm | |

## The other rows

| | Measured | Alone | Must | Aim |
|---|---|---|---|---|
| Brief async rollouts a second | 20,400 to 22,700, and 13,700 to 16,600 beside a full test run, as before these changes | 124,000 | 15,000 | 30,000, **missed** |
| Rollouts of 0.1 s at 60 ms, over their work | 1.00, 0.99 | | 1.2 | 1.05 |
| Brief plain rollouts in 16 threads | 175 µs on one core. 560 to 760 on three busy ones, at 400 to 1,200 a second | | | |
| Rollouts that run a command | 670 µs, and 1,260 on busy cores | | | |
| 256 Inspect rollouts at once | 22.4 s of CPU, 318 MB, 28.5 s | 19.2 s, 276 MB, 20.2 s | | |
| 200 jobs of as many tasks on one worker | 40.8 s for 31.2 s of work, with the three nodes on one full core | | | |

A plain rollout waits for a new thread. A pool would be several times quicker for brief ones, but would pass one rollout's thread-local state to the next, so it was not built.
