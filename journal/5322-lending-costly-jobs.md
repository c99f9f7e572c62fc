# Lending jobs that take 8 ms or more

**The problem.** [Lending](3163-lending-jobs-to-pool.md) was tuned for jobs of 2 ms. In a burst of 200 jobs of draws, twelve reducers pooled 228, and jobs that went to a thread were never lent.
Twelve reducers on three cores say little about balance, so `experiments/lending_rules.py` runs the real ones in virtual time. An even share takes 133 ms.

| Rule | p99 in ms, on five seeds | Poolings |
|---|---|---|
| No lending | 210, 179, 204, 205, 179 | 200 |
| Four jobs for each offer | 188, 168, 203, 192, 172 | 216 |
| One job for each offer | 195, 172, 180, 184, 165 | 205 |
| **The same, and a reducer that has lent still offers once it runs out** | 187, 164, 176, 185, 164 | 206 |
| The same, with four times as many jobs sealed ahead | 179, 164, 180, 180, 167 | 204 |

The last was our first guess at the cause, since a reducer can lend only what it has sealed. It gains nothing, and keeps jobs sealed for longer, so it was dropped.

A loan is now about 10 ms of work, and jobs that are pooled in a thread are lent too. A job of draws goes to one of its own replicas by its digest alone, which saves the lender 2 MB of copying and about 3 ms.

The busiest reducer still takes a quarter longer than an even share. It can lend only to four siblings, and to each only when that one asks.
