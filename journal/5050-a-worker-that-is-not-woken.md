# A worker that is not woken for each rollout

**The problem.** A rollout that only sleeps cost 0.15's worker 1,100 µs, more than half of it in the parent, which woke for each start, each score and each request.
The cell's frames also ask more of a worker: a frame vouches for every end up to its clock, and a denial must be certain.

## How a process reports

| Option | Why it lost, or what it costs |
|---|---|
| A message for each event, as in 0.15 | It wakes the parent: 900 to 1,100 µs a rollout there |
| The process packs a batch at each beat | Not built. A crash loses finished scores and the knowledge of which grants began. A blocked loop keeps ends back, so ages would be too great |
| A ring in shared memory | Not built. Python cannot order its writes, which matters on ARM |
| **A pipe that nobody waits on** | Chosen. The process writes each record at once, and the parent reads before each frame. The parent takes 50 to 80 µs a rollout, most of it for each beat, and 11 with brief rollouts |

The process starts waiting grants by itself. It rings only for a hurried end, a denial, a failure, a full pipe, or an idle slot while another process has grants to spare.

## Figures

The machine was shared, with a load of 50 to 240 on 32 cores, and the nodes shared the worker's three cores. Runs of `benchmarks/seated_worker.py` alternated.

| | 0.15's worker | This one | Must | Aim |
|---|---|---|---|---|
| The main job, on 15 workers of 512 slots: µs a rollout | 1,111 | 394, 350, 327 | 200, **missed** | 80 |
| One worker at 100 rollouts a second: µs | 1,926, 1,610, 1,766 | 379, 377, 342 | | |
| The same with a `rollout_timeout_s` | | 417 | | |
| Brief async rollouts a second | 2,645, 2,683, 2,450 | 25,900, 27,000, 30,900 | 15,000 | 30,000 |
| Rollouts of 0.1 s at 60 ms, over their work | 2.05, 2.07, 2.08 | 1.01, 1.00, 1.03 | 1.2 | 1.05 |
| Brief plain rollouts a second, in 16 threads | 550 | 641, and 1,966 under less load | | |
| Rollouts a second that run a command | 482 | 608, and 812 under less load | | |
| 500 idle tasks: cores of the worker | 0.27 | 0.028 | 0.1 with the reducers, **missed** | |
| The same: cores of three reducers, which take about 0.13 with no worker | 0.99 | 0.31 | | |
| Memory of its own, in three processes | 46 MiB | 47 MiB | | |

The first of the three figures for the main job is from before the last two changes below.

## What stands in the way of 200 µs

A process that wakes 100 times a second finds the processor's caches cold. The code that takes 30 µs for a brief rollout then takes 300. Three quarters of it is in the interpreter, with a flat profile.
These are µs a wake-up with no worker at all, from 15 processes that ran together on two cores.

| A bare `time.sleep` | A task and timer on uvloop | On a loop cut down by hand | On asyncio | The main job's own function on asyncio |
|---|---|---|---|---|
| 49 | 149 | 182 | 201 | 258, and 180 in a later run |

So the limit for the main job is 180 to 260 µs here, and the worker is within twice that. What was tried:

| Change | Gain alone | Kept? |
|---|---|---|
| Prepare each `Rollout` with its batch, look for a signal only after an error or a command, and poll at most every 0.5 ms while callbacks are ready | 343 to 295 µs in the child, for the three together | Yes |
| Ask the witness only once the worker itself has had a signal | 97 to 85 µs in the parent | Yes |
| uvloop in the child | 50 µs, by the table above | No. It cannot say whose callback blocks it, and `nest_asyncio` does not work on it |
| A loop cut down by hand | 20 µs, by the table above | No. It needs much of asyncio's private state |
| Round each timer up by 1% of its length, and 62 ms at most, so that timers share wake-ups | 327 to 250 µs in the main job | No. It helps only rollouts that sleep, as the benchmark's do. Real ones wake for their sockets |
| Sleep at least 50 ms between polls | 180 to 73 µs, with no worker | No. It would slow every step of a rollout |

The idle tasks' cost is now in their 500 leaders, and not in the worker.

## For shard functions and parity

- `Grant` names one rollout, and `Run` one draw. A shard function needs a `Run` that takes the waiting grants of one shard together, and holds one slot. It writes `Started` when a seed is read and `Ended` at each `yield`, so the parent needs no change but in `Crew._deal`, which must keep a shard in one process.
- lm-eval has only a shard function, so it is refused for now, and so is Inspect's `ShardFunction`. `Preparing` is for shard functions, and goes with them. Inspect's `RolloutFunction` works.
- `Uplink.frames` gives bytes, so parity can take them where `agent.py` sends them.
- `crashes.py`, `names.py`, `notice.py`, `scoring.py`, `seeds.py` and `witness.py` are used from the old package, and `process.py` starts either worker. `scoring.py` imports `commands.py` only for what will go.
