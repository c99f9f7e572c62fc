# A takeover at the lab's size

**The problem.** In the whole lab, the slowest jobs all waited for a new leader. We found that by logging each job's `add`, hold and end in the leader, and setting those beside the load's own map ends.
Each row is one run of `lab --seed 42` on a virtual machine of 32 cores. Those machines differ by up to 1.6 times in speed, and the first row had a slow one.

| | All 2,000 jobs are loaded after | The service's wait in s: median, p99, worst |
|---|---|---|
| Before | 26 s | 0.70, 24, 84 |
| The longest lengths, fewer trips and a wider window | 11 s | 0.22, 4.7, 11 |

## Lengths

A draw is overdue at twice its job's 99th percentile. A new leader had a sample of 128 lengths, in which that is the second longest. Jobs of 450 to 800 rollouts gave up their last draw 20 to 84 s late.

| Option | Why not |
|---|---|
| Every length | 20 MB from each replica in a lab, and again for each redo |
| A histogram of each group | Its bins are a fifth wide, which is seconds |
| **The longest 2% and 32 more exactly, and 256 quantiles of the rest, each with its weight** | Chosen. The leader no longer has to keep a job's lengths aside while it reads it again, so that code is gone |

## Trips

A claim took two trips, since the first only learnt the last leader's epoch. Each trip waited for one of the leader's turns, which were then 0.2 to 0.6 s, and only 64 jobs were under way at once.
Now the first epoch is the highest that any job has refused, and 256 load at once. Loading is then bound by the processor, at about 170 jobs a second beside the leader's usual work.

A job costs about 3 ms. A third of that is its runners, which are decoded, looked up and searched for versions job by job. No other part has over a tenth.

## Order

The largest and newest jobs went first, so that there is work to grant. But the jobs that were about to close are the smallest, and waited for all the others.
Workers' `Hello`s say how many draws of each job are running, so the jobs with the fewest now get three quarters of the places.

## Wrong guesses

- We took the lab's dip after its zone's loss for the leader's core. Mostly, the new leader took the surviving workers for slow.
- `py-spy --nonblocking` dropped half of its samples, and those were the ones in Python. It put 7.6% on a function that has 4.3, and 18% on a turn that has 34. A timer's signal, weighted by the thread's own clock, has no such bias.
