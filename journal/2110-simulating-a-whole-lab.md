# Simulating a whole lab

**Problem.** The target is 2,000 open jobs, 400,000 running rollouts and 20,000 scores a second, through faults. No workload had that
shape, and none could say whether a counted score was its rollout's first draw. [The manual](../docs/internals/lab.md) says what was built.

## When jobs arrive

| Option | Against it |
|---|---|
| Submit a job when one ends | The load slows down when the service does |
| A fixed rate | With Zipf sizes, how many are open depends on the order of service and on where the few huge jobs fall |
| **Submit a job when one ends in the ideal schedule** | The ideal must be computed before the run |

The last was chosen, by reasoning. At scale 1, two seeds gave 6,794 and 6,829 jobs of 25 and 24 million rollouts, with 2,001 jobs open and 425,000
rollouts running. The ideal works in ticks of a fiftieth of a rollout, with numpy, and took 15 s and 330 MB. A test holds it within 3% of a heap of slots.
At small scales the open jobs cannot fill the fleet, since each spends minutes on its last few draws. So a job also arrives when the queue runs low.

The ideal gives up the overdue draws that a job can spare. One that waits for all of them would flatter the service: `benchmarks.scheduling_fleets`
has a time of 0.73 against such an ideal. It also follows the scheduler's order of jobs, or the mean job's time would measure the order and not the delays.

A wrong guess: 20,000 scores a second seemed to need rollouts of 17 s, to make up for preemption. That gave 25,800, since preemption cuts off the long tail. The mean is 20 s.

## The audit

Scores are 0 or 1, so a draw is known by its score, its reported length and its worker. Each process logs 38 bytes a draw. The first audit had three false alarms:

- Reports have a slow worker's lengths scaled down. So a longer draw fits if none has the very length.
- uvloop's clock counts milliseconds, and two draws of one rollout both took 1.792 s. So only the report's own workers are searched.
- A conviction voids draws without the result naming the worker, if none of them was saved. So the machines that did break are excused too.

One kind of real miss is excused and counted, as `untold`: a worker starts the next rollout and dies before it says so. That was 5 to 22 draws in runs
of 80,000 to 130,000. Only a round trip before each rollout could prevent it. The allowance is 1 s, and it was not raised when workers later held news for 2 s.

## The twin

Sandboxes in many processes, on several machines, need a scheduler with no messages. Each process computes the ideal schedule and replays its own share.
So the twin tests saving, closing and the estimator, and its figures on time and extra rollouts are trivial.

## What the load costs

| Load | Draws a second | Cores | In proportion at scale 1 |
|---|---|---|---|
| Workers that tell of every attempt each second, on shared cores | 850 | 0.61 | 20 |
| With the scheduler's quiet attempts | 1,300 | 0.60 | 12 |
| And rollouts that end within 5 ms sharing a wake-up | 1,300 | 0.47 | 9 |
| Sandboxes, with the SDK | 10,000 | 0.97 | 2.4 |
| Sandboxes, with aiohttp | 2,400 | 0.61 | 6 |

Each is one run, and the second and third were held for only 8 s. The last column was not measured. The lab's own code is about a tenth of a process of workers, and the rest is the real
worker and SDK. A process's worst 5 s are about 1.5 times its mean, so scale 1 should get 16 cores. A slow service also makes the load dearer: 31% of it was then the SDK watching overdue calls.
