# What a wake-up costs

**The question.** A rollout of the main job must cost its worker at most 200 µs. [5581](5581-frames-rests-and-ticks.md) missed that. Is the rest in frames and pipes, which could go?

**Method.** Three cores of a shared machine of 32, with a load of about 40, and no TLS. All sides ran at once, 4 to 20 processes of each, on the main job's own function. Time is by thread, from `schedstat`.
Readings of 12 s agree within about 3%. `benchmarks/worker_cost.py --floor` runs the like in turn.

| µs a rollout | 512 slots of 4 s: 128 a second | 256 of 8 s: 32 | 4,096 of 4 s: 1,030 |
|---|---|---|---|
| The function, stepped by hand around `time.sleep`, with no event loop | 124, 124, 120 | 153 | 66 |
| On bare uvloop | 185, 184, 183 | | |
| On bare asyncio: the limit | 228, 228, 222 | 279 | 112 |
| In a worker | 398, 406, 402 | 605 | 244 |

The second column had 20 workers, which send four times a large fleet's frames, and the third had three. Their parents took 159 and 36 µs.

| At 128 a second | Wake-ups a second | µs for each | µs a rollout |
|---|---|---|---|
| The event loop, for the rollouts' own timers | 110 | 394 | 339 |
| The parent, for a frame and its answer | 7.1 | 850 | 48 |
| The thread that takes grants | 3.9 | 500 | 15 |

**So frames and orders are a sixth, and the limit itself is over the must.** The function with no event loop at all is over the aim of 80. The worker is at 1.8 times its limit.
By `perf`, the process spends 79% in the interpreter and 10% in the kernel. A brief rollout runs the same code in 37 to 40 µs, so the rest is cold caches.

To bound what could be gained, each part was cut out of a copy, with no care for what that breaks.

| Cut | Gain alone, of 402 µs | What it would cost |
|---|---|---|
| The collection of garbage | None | |
| The look for spending at each end | None | |
| One write to the journal for each seven rollouts, in place of three for each | 6 | A crash loses scores, and the record of what began |
| Timing each callback | 17 | A blocked loop gives its neighbours declared scores |
| asyncio's own turn and handles ([the patch](../experiments/cut_event_loop.patch)) | 23 | It rests on asyncio's private state |
| All but the timing, together | 49 | |

None was kept. The largest cause is the one wake-up for each rollout, which is the rollout's own. Rounding timers would share those, but helps only rollouts that sleep ([5050](5050-a-worker-that-is-not-woken.md)).

## The other rows

`python -m benchmarks.worker_cost brief far idle --seconds 8`, in turn with 0.15, with the three nodes on the worker's cores.

| | 0.15 | Now | Must | Aim |
|---|---|---|---|---|
| Brief async rollouts a second | 2,208, 2,239, 2,165 | 21,565, 20,268, 18,873 | 15,000 | 30,000, **missed** |
| Rollouts of 0.1 s at 60 ms, over their work | 2.14, 2.08, 2.11 | 1.015, 1.014, 1.033 | 1.2 | 1.05 |
| 500 idle tasks: cores of the worker | 0.34, 0.38, 0.37 | 0.003 each time | | |
| Of three reducers | 1.14, 1.21, 1.21 | 0.127, 0.119, 0.123 | | |
| Of those, once the worker has gone | 0.67, 0.67, 0.71 | 0.094, 0.087, 0.091 | | |

Three reducers that have never had a worker take 0.073 cores. So the idle tasks add 0.05 to a cluster, which meets the must of 0.1, though the whole comes to 0.126.
In one run each, a brief plain rollout in 16 threads took 512 µs, and one that runs a command 926.
