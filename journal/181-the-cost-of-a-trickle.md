# The cost of a trickle

## The problem

The first partitioned core took 90 to 100 CPU seconds for a million reports under `staggered --reducers 1`. The floor, a
bare Python server that saves single reports on two of three disks, took 21 to 25 on the same machines, and 0.3.0 took 41 to 48.

The limit: a message is a read, a write and a wake-up, 17 to 19 us on these virtual machines, of which the write is
over half. A frame costs its replica a merge and a sync. Three reducers that each send every 4 ms make nine times the
floor's frames.

## What each change gained

One run each, on 8-core virtual machines that differ by up to 1.6x, so only large steps mean anything. The first two
columns add one change at a time. The third takes one away from the whole set.

| Change | This machine, busy | Virtual machines | Taken away from the set (52) |
|---|---|---|---|
| Start: a batch every 4 to 5 ms | 104 | 100 | |
| A batch every 13 ms once traffic has no lull | 77 | 91 | |
| The loop sleeps 3 ms between looks at its sockets | 71 | 71 | 78 |
| Batches start at the same times of day, and a replica waits 2 ms for the others' frames | | | 57 |
| Huge pages for the tables | | | 57 |
| All of these, a report and its stamp in one cache line, and fewer calls for each message | | 52 | |
| A batch every 24 ms | | 52, and receipts 10 ms later: not kept | |
| Sleeps of 6 ms, before the alignment | | 88, and p99 161 ms: not kept | |

The sleep is a network card's interrupt coalescing. It saves the senders' time too, since a write to a sleeping
process must wake it: the load generator's CPU fell from 55 to 41 s.

## Telling a trickle from a burst

A token bucket of batches was first. The steady load sends a burst every 50 ms, which would have emptied it, and then waited a whole round.
The rule is now "no lull for 0.1 s". On slow machines a stall looked like a lull, which journal/190 onward mends.

## What is left

0.3.0 held receipts for 35 to 50 ms, so its workers sent about 3.5 reports a message. We answer in about 26 ms, and get about half
that. Most of the gap to the floor is that, and Python's cost for each job.
