# What a rollout costs its worker

**The question.** The main job's workers took 291 to 333 µs a rollout, against a must of 200. How much of that is the benchmark's own function, and how much can go?

All figures are from three cores of a shared machine of 32, with a load of 30 to 80. Each comparison ran its sides at the same time, four processes of each.

| µs a rollout of the main job's function | 128 a second in each process, four runs | 32 a second |
|---|---|---|
| On bare asyncio, with no worker | 215, 225, 238, 237 | 288 |
| On bare uvloop | 176 | 242 |
| In a worker's process | 321, 343, 355, 357 | 429 |
| So the worker's share there | 106 to 120 | 141 |
| The parent, in a run of its own, at ten frames for each draw's length | 55 | 106 |

So the worker's own share is about 170 µs, and 250 at the rate of the full-size job. **The function alone is over the must**, since a process that wakes so seldom finds the caches cold. Warm, the whole worker takes 50.
The main job on 15 workers took 381 µs, and later 400, by when small fleets had been made to send more frames. One worker alone now sends 20 a second, which costs its parent 220 µs a rollout at 100 rollouts a second.

| Change | Gain alone | Kept? |
|---|---|---|
| Read the journal into one buffer. `os.read` mapped 1 MiB for each call | The parent: 245 and 268 µs to 224 and 213, at 20 frames a second | Yes |
| Read the socket 64 KiB at a time, for the same reason | Not measured | Yes |
| Call each callback with one frame of Python less, and keep the loop's turns more cheaply | 343 and 355 to 331 and 351, which is within the noise | No |
| Write an end and the next start at once, check a `uri` inline, and cache the seeds' keys | 331 and 351 to 333 and 349. With the row above, none for brief rollouts | No |

The profile is flat: the wait for events has 11%, and nothing else over 8%. Even a loop in C would leave 176 µs and the parent. Only fewer wake-ups would meet the must, and those delay real rollouts ([5050](5050-a-worker-that-is-not-woken.md)).

## The other rows

One run each of `python -m benchmarks.seated_worker`, unless several figures are given.

| | Measured | Alone | Must |
|---|---|---|---|
| Brief async rollouts a second | 21,200, 22,700, 23,700, 20,700 | | 15,000 |
| Rollouts of 0.1 s at 60 ms, over their work | 1.02 | | 1.2 |
| 500 idle tasks: cores of the worker, and of three reducers | 0.025 and 0.33 | The reducers took 0.13 in 5050 | 0.1, **missed** |
| Brief plain rollouts in 16 threads | 336 µs | 118 µs for a thread | |
| Rollouts that run a command | 832 µs | 301 µs | |
| 256 Inspect rollouts at once, by `benchmarks/inspect_cost.py` | 24.8 s of CPU, 317 MB | 23.9 s, 277 MB | |
| lm-eval, with a model that takes no time: 50 documents a shard, and one | 0.7 and 25 ms a document. 0.15 took 0.9 and 33 | 0.09 ms | |

The idle tasks' cost is in their 500 leaders, each of which hears a frame a second. An Inspect worker stayed at 385 MiB from its third job to its tenth, with 29 MiB of answers in each.
