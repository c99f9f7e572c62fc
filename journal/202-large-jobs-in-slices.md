# Large jobs in slices

## The problem

In `crowded`, small jobs had a p99 of 0.4 to 0.8 s, and in some runs a few never finished. A timer signal that sampled
every thread whenever the event loop was late showed where each stall went:

| Held the loop | For |
|---|---|
| Copying and hashing a million reports, in the proposer and each acceptor | 140 to 215 ms |
| Packing and unpacking them in the archive's thread. `tobytes`, msgpack and zstd's last join all hold the GIL | up to 420 ms |
| Encoding, joining and decoding one answer of 48 MB | 120 to 370 ms |
| Counting a cancelled job's missing shards for the metrics, by decoding half a million ranges | 230 ms |
| Writing those ranges as JSON, in the pooling thread | 200 ms |
| 200 streams sending 8 MB each, of which the loop reads all it can in one turn | 110 to 160 ms |
| The first frame of a new table, which touches all its pages | 100 to 250 ms |

The wrong guess was that a thread is "beside the loop". The copies were slow because they wrote to fresh memory, which on
this virtual machine costs up to 4 ms a MB, and they held the GIL while they did.

The jobs that never finished were submits that got no answer before their workers had to start, so the load gave them up:
19 and 49 in the two runs below. None was refused, and no accepted job was stuck.

## Options

| Option | Outcome |
|---|---|
| A faster digest alone | Saves 40 of 200 ms, and changes every stored result |
| Copy in a thread | The cells can move or be reused meanwhile, and the copy holds the GIL anyway |
| A second connection for large messages | Frees the link, and leaves three copies of 48 MB on the loop |
| Slices of 1 MB everywhere | Chosen |

A sealed table is copied and hashed one slice for each turn of the loop, and the messages that need the copy wait, which
the protocol takes as delay. The log's rewrite, the archive's records and fetches use the same slices. They are written
into one `BytesIO`, whose `getvalue` makes no copy. A stream with a large frame half sent is read once a turn. One seeded
schedule in three runs with slices of two reports.

## What it gained

The copy alone, for a million reports: one stall of 74 to 78 ms became 54 slices of 9.5 ms at most, and 88 to 98 ms in all.

`crowded` with 2,000 jobs, in turn, on 32 cores that other work kept at a load of 90 to 115. "After" includes
[differences](201-sending-only-the-difference.md). The changes were not timed one by one.

| | p50 | p99 | Not final | Largest reducer |
|---|---|---|---|---|
| After | 85 ms | 275 ms | 0 | 793 MB |
| Before | 77 ms | 2.63 s | 19 | 1,217 MB |
| After | 80 ms | 231 ms | 0 | 865 MB |
| Before | 146 ms | infinite | 49 | 925 MB |

## Idle work is no load

The median then stayed near 75 ms, even on a RAM disk. A busy reducer gathers reports for two or three rounds, and making
the JSON of a million reports keeps the loop busy for seconds, although it gives way after every part. That time is no
longer counted as busy. Alone, in one run each at a load of 30 to 70, this took p50 from 74 to 29 ms and p99 from 220 to 134 ms.
With no longer rounds at all, one run gave 25 and 100 ms. They stay, since they buy capacity.

## Left

- Pooling a million reports takes 322 MB in some forty arrays, beside the table and its copy. That is the memory's peak.
- A new table's first frame still touches all its pages. Touching them ahead would have to hold back that frame.
- A redo, or a rival that only one replica has, still moves a whole table.
