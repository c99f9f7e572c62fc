# A sweep beside small jobs

**The problem.** While 10,000 tiny jobs were submitted, a small job of another task took 5 to 12 s at p99. It takes 0.06 s on an idle cluster, and the target is 0.5.

We stamped twelve steps of each small job. All figures here are from `benchmarks.hard tiny-jobs` on three shared cores, whose speed varied by a factor of two. Each is from one run of 90 to 270 small jobs, so a p99 is nearly the worst.

| Cause | Change | p99 before and after, in s |
|---|---|---|
| Admission was fair only between teams, so the small job was refused with the sweep, 2 s each time | A task that has had little may go past the limit, by half as much as a team may | 10.4, 1.3 |
| The sweep came in lumps: at full speed until all its tries were refused, and then none. A job takes about 50 turns of the loop, and those took up to 0.14 s | Submits wait in a line for each task, and a connection starts 64 calls a turn. Measured with all submits at once, and half the fleet | 5.0, 0.52 |
| When a large fleet ran a queued sweep, the small job closed behind all of it | Due jobs take turns by task | 6.4, 3.1 |
| It was then pooled behind 60 sealed jobs | Behind 64 due jobs, those with a task are sealed four at a time | 3.2, and 2.2 or 2.8 |

## The line

| Option | Verdict |
|---|---|
| Space submits at the rate that admission finds safe | Built first. That rate allows queues of 0.12 s, and leaves out the leader's time. The reducers ran at a full core, and p99 was 1.2 s |
| That rate, lowered by the reducers' lag | Not built. Lag is averaged over half a second, and turns were promised 2 s ahead, so it would swing |
| A fixed number under way | Not built. With 60 ms between nodes it would pass under 100 a second |
| The SDK paces itself | Not built. It would not cover HTTP or several clients |
| **A window, as in TCP Vegas: what a submit's least time needs, and a few more** | Chosen. With eight more, p99 was 1.05 s, and with four 0.52 |

**What it costs.** Batches are smaller, so opening a job took 4.6 ms where lumps had taken under 3, by two profiles. And where the cores cannot close jobs as fast as the fleet runs them, the sweep now gives way.
On the shared cores it took 1.4 to 2.1 times its work, where runs with no line, at quieter times, took 1.0 to 1.3.

Two mistakes showed in tests in virtual time:

- Hints to come back were spaced by a cautious first guess, so the line stood empty: 13.9 s for 8 s of work. They are now early on purpose.
- When the replicas refused one submit, the whole line was refused at once and came back as a lump: 26.3 s for 20. A refused submit now keeps its place for as long as that refusal holds.

## Paying for a close

A job with a task was charged for its close when it was admitted. A sweep that only queues closes nothing, so it was let in at a quarter of what the reducers could open. Its refusals then counted as time with no work done, which lowered the rate again.
14,000 submits at once were not all accepted after 135 s. A close is now charged when it comes, and they took 33 s. A steady stream of jobs pays the same as before.

## What is left

When a fleet ends jobs faster than the reducers can close them, nothing slows the fleet. The leader's reducer then has turns of 0.1 to 0.3 s, and a small job that shares it takes 2 to 3 s. With 14,000 queued, it took 6.5 s.
Its time was mostly between its announcement and its first grant, which is 13 of those turns. The leader could deal no new job while many of its ended ones are still open. That would idle workers, and was not tried.

## On a quiet machine

`7128d15c`, which had the line, ran once on a virtual machine of 32 cores.

| The nodes' cores | Fleet | Times the work | CPU a job | Small jobs, at the median and p99 |
|---|---|---|---|---|
| 3 | 40 workers | 1.01 | 9.7 ms | 0.14 and 0.35 s |
| 12 | 40 | 1.02 | 18.0 ms | 0.08 and 0.17 s |
| 12 | 160 | 1.98, or 515 jobs a second | 13.2 ms | 0.08 and 0.29 s |

So the shared cores' misses were mostly their slowness. Twelve reducers take more CPU for the same work, probably since each has smaller batches.
