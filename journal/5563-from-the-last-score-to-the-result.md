# From the last score to the result

**The problem.** In the whole lab, a job waited 0.16 s at the median for the service, and its close is only 0.03 s of that.

We stamped each step in a lab of scale 0.03, with rollouts of 1.5 s, on four shared cores. Its turns were fixed at 80 ms, as they are at full size.

| Step | Median, in ms |
|---|---|
| The worker sends a hurried end at once. It waits for its gate's turn, and then for the leader's | 50 to 65 |
| The leader's write reaches a replica, which proposes | 4 |
| Pooling, with the promises and their sync meanwhile | 14 |
| The accepts and their sync, and the watcher's answer | 3 |

The slowest jobs had another cause. We guessed that their last draws were hurried too late, but all had been hurried. They waited for a dead worker's lease,
whose end was noticed only at the next review. Reviews come every 0.25 s there, and every 1.1 s at full size.

| Option | Verdict |
|---|---|
| Shorter turns | Most of a turn's cost is fixed, and the leader's core is the lab's limit |
| A turn for every hurried end | Sixteen a job, or about 200 a second in the lab |
| A flag in the worker's frame | The worker does not know which draw is its job's last. It would need one more order |
| **The leader names the seat of each job's very last draw to its gate** | Chosen. The gate reads that socket at once, and passes on the frame with that seat's end. The leader takes one extra turn |
| **An extra turn when a job's last draws become overdue, or their workers' leases end** | Chosen. Regular turns keep their times |
| **A hurried draw's age runs from when its worker's last frame was sent,** and not from when the leader read it | Chosen. It was about 50 ms behind |

| Seconds of waiting for the service | Before, in two runs | With the extra turns | And the age |
|---|---|---|---|
| The median | 0.089, 0.075 | 0.044 | 0.033 |
| p99, of 100 to 170 jobs | 0.46, 0.37 | 0.30 | 0.15 |

None of this chooses between outcomes: the same frames are heard, sooner.

**A mistake that only the full size showed.** We expected a few small turns for each job. In the whole lab they ran back to back, took 42% of the leader, and delayed results by up to 2 s.
A draw that is not hurried, or whose worker is silent, does not age between frames. So it stayed just short of overdue, and asked for a turn every 10 ms, and among 2,000 jobs there always was one.
Now only a draw that will be overdue with no further frame asks, and extra turns get a tenth of a core at most. With both, two small runs gave medians of 0.066 and 0.056 s, and p99s of 0.23 and 0.21.
The machine's load was then 330, where it had been about 25, so they do not show what those two rules cost.

**What is left.** Pooling a small job takes 12 ms here, where the same job takes 3 in a loop, since its code is cold. Two ends in one turn's time get no extra turn.
In a tenth of the jobs, the last write waits 25 ms behind one that is in flight. A silence is still timed from when the leader read the last frame.
