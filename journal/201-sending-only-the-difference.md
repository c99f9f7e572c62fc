# Sending only the difference

## The problem

A promise carried the whole table unless its digest equalled the proposer's. One frame still on its way was enough to
make them differ. The proposer logged that table, an acceptor then rejected the result for lack of reports, and got and
logged the whole set too: 56 MB each time for a million shards, and on separate machines stalls of 0.6 to 4 s for
100,000. A restarted replica likewise got, merged and logged every open table, though it had nearly all of each.

## Options

| Option | Why not |
|---|---|
| Wait a moment before sealing | Reports keep coming until the seal, at a deadline or with slow workers |
| A digest for each block of shards | Reports come in random order, so one frame touches every block |
| A bitmap of the shards held | It misses a saved rival for a shard that both have, such as a lower attempt |
| The bitmap, and a checksum of the shards that both have | Chosen. If the checksum differs, the asker asks again for everything |

The checksum is XXH3-128: 5 ms for a million reports, where a copy with its SHA-256 took 75 ms. It is never stored, so
results keep SHA-256 and no format changed. It is not cryptographic. A worker that could build a collision could hide
one of two conflicting reports of a shard, both of which it must have sent or known.

The proposer sends each promiser what it lacks as pooling starts, so the accept goes by digest alone. A redo still
takes whole tables, since it must see whose report each replica held. A replica outside the quorum that has other rows
gets a large set from the archives afterwards.

## What it gained alone

A recovery of 2,000 jobs, the donor with 1,200 reports of each and the receiver with 1,000, in one process, two runs each:

| | Sent | Donor's CPU | Receiver's CPU |
|---|---|---|---|
| Whole tables | 155 MB | 0.20, 0.30 s | 0.85, 1.32 s |
| Differences | 27 MB | 0.28, 0.15 s | 0.32, 0.17 s |

A page of a donation is now about 1 MB of work, and held the loop for 7 ms at most. A large job spans pages. The seal's
gain was not timed apart from [slices](202-large-jobs-in-slices.md); a test counts the rows that it moves.
