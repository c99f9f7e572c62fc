# Overdue closes, pauses, and the cost of a draw

Every figure is one run, on a machine that other tests kept busy.

## Overdue draws

**Problem.** Jobs that gave up a draw closed up to 1.2 s late. We had blamed the pause between sweeps, but a job already had a timer for that moment. A rerun of the same seed was only 0.25 s late at worst,
so the first two causes below come from reading the code.

- The 99th percentile was that of the *recent* draws, which are too long at a job's end and after a move, and include void ones. It is now that of the counted draws. A job of over 2,000,000 rollouts keeps the old one.
- A quiet draw's age was trusted for 2 s, and its news can be 2.5 s old. It is now 3 s.
- A job that gave up a whole shard waited for reports in flight. Its host now says how many to expect. Four such jobs had taken 0.16 to 0.25 s, and two now took 0.05 and 0.07.

Together, the 11 jobs that gave up a draw took 0.03 to 0.15 s. The worst of the other 33 took 0.252 s, with the cores shared.

## Pauses

| Change | Measured by | Before | After |
|---|---|---|---|
| A sweep walks the open shards, and copies no list of attempts | The longest tick of `scheduling_job 200000 1 100000` | 102 ms | 28 ms |
| Young objects are collected by their true number | The longest pass in a minute of the lab at scale 0.06 | 113 ms | 5 ms |
| The same | All passes of three reducers | 1.15 s | 0.60 s |

The tick that is left is a sweep's first, which sorts the recent lengths and lists the shards. A full collection still stops a reducer. It comes once the heap has more than doubled, which no run reached.

## Cost

The profile at scale 0.06 is flat: sweeps 11%, hearing news 11%, the log's commits 7%, serving calls 6%, vouching 4%, dealing 3%, the matcher 2%. Pairs of labs at scale 0.025 ran side by side on the same four cores.

| Change, by itself | Reducers' cores at 680 draws a second |
|---|---|
| Three sweeps in a draw's time, not 16, while jobs wait; and sweeping by shard | 1.23 before, and 1.23 after |
| Lazy attempts' checkpoints go with the saves, ten times a second | 1.28 before, and 1.01 to 1.12 after |

We had expected 7% of the first, and do not know why it gave none. The second keeps a worker's call open for up to 0.1 s more, so its next starts are told later. The lab's `untold` draws were 26 of 81,000 with it, and 7 and 10 before.

At scale 0.06, about 1,650 draws a second took 1.68 cores with all of these changes, and 1.90 in an earlier run with none. That is 970 a second for each core, a fifth of the roofline. Pauses of up to 20 ms between turns gave 1.60,
which is within the noise, and would slow every close. A later run on starved cores fell to 1,070 draws a second, and `scheduling_cluster cost` did not end there within 85 s. A last run of the lab held its rate, and took 1.89 cores. So the gain at this scale is not established.

**Not tried.** Keeping leases by worker, not by attempt, would remove vouching. Nothing was done for the matcher, idle workers' polls, brief rollouts or a small job's turnaround.
