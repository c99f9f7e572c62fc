# One differing report resent a whole table

## The problem

A fourth node joined three under `tenfold` at 120 jobs a second, about half of capacity, on 4-core machines with TLS. The target is no
pause past 1 s. The longest jobs took 1.5 to 4.9 s, and once 12 s. We wrapped each step of a register, and sampled every stall of the event loop.

The copying, which we had blamed, was seldom in the traces. The stalls came when a job of 100,000 shards closed. Two replicas held another
winner for a few shards, so their checksum differed and the seal asked for the whole table, 6 MB in one frame. Then:

1. Merging it sorted all 100,000 pairs, which held the loop for 0.2 to 0.55 s. Sending it took 0.2 s more.
2. Either stall is longer than the failure time-out. So the round failed, or another replica outbid it, and asked for the table again.
3. After five such rounds the newcomer, first in the partition, waited for the last bidder. The last bidder waited for the first replica.
   Both waits had doubled three times, so nobody acted for 7.6 s.

## Changes

Each row has those above it. Each figure is one cluster's run of 50 or 60 s, with 6,000 to 7,200 jobs.

| Change | Alone | Longest job, s | Longest receipt, s |
|---|---|---|---|
| None | | 1.5, 2.2, 2.4, 4.9 | 1.5, 1.6, 1.6, 5.3 |
| A merge judges only the cells that differ | 13 to 31 ms for 100,000 equal rows, from 85 to 240 | 1.2, 12.1 | 1.3, 12.6 |
| A second request carries a hash of every 16 shards, and gets only the blocks that differ. The loser of a shard is sent the winner. The last bidder waits for nobody, and a round outlasts a short stall of one peer | Not timed apart. In the unit test, 16 rows of 199 move | 1.2, 1.2, and a void run | 1.0, 1.1 |

In the void run, a process of the load was 92% busy, 16 jobs were refused, and a receipt took 1.7 s. The last row also had a later admission and
cheaper reports. Two more runs, whose loads began late, had no job over 1.0 s during the move. **The target is still missed by 0.2 s.** With no new
node, the longest job on such machines takes 0.9 to 1.3 s at higher rates, so the move may no longer be the cause.

The hashes are only hints: the checksum of the other shards still decides, and a second mismatch asks for everything. A node of 0.4 ignores them.
Hashes in the first request would save a round trip, but cost every close 4 bytes a shard, in the log too.

## Also found

The first pooling in a process imported `numpy.ma`, a stall of up to 0.2 s where no bytecode was cached. A reducer now imports it at start.

## Left

A promise that reports an accepted result carries that result's reports in one frame, so taking over a large job is still slow.
