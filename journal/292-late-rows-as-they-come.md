# Late rows, as they come

## The problem

Late reports are 0.75% of `tenfold`. With a map phase of 1.5 s, so that they start within the run, storing them held the GIL in
10.5% of a reducer's samples, about 35 µs a row. Most of that kept each job's shards in a cache, to drop repeats before writing.

## Options

| Option | Why not |
|---|---|
| One record for each batch, found by its jobs' closing times, and no index by job | The least to write. But a backup would read about 200 batches for each page of jobs, and replicas cut their batches differently, so repair would need a second protocol. Reasoned, not built. |
| Hold a job's rows in the log until they stop coming | They come for 200 s, and the log would have to keep that much. |
| Keep the record for each job, build a batch's records by the array, and keep the repeats | Chosen. No stored format and no message changes. |

A job's digest is now a sum over all its rows, repeats included. Equal digests still mean equal sets. Where repeats make two
replicas differ, the merge that follows writes the job's rows once each, and they agree again.

## What it gained

Samples that held the GIL for storing late rows, at 100 jobs a second on three reducers and 4 reserved cores. One run each:

| | Share |
|---|---|
| Before | 10.5% |
| By the array, eight times a second | 5.7% |
| And gathered for half a second, with one array for each frame | 3.6% |

What is left is four index look-ups and one record for each job in a batch. We had expected 4 µs a row, from warm caches; it is nearer 12.

## Repair

Every 10 s, replicas compared all their late rows. Such rows never stop coming, so every partition differed each time, and the
cost grew with the history. Now a routine repair takes about 16,000 jobs in turn, each twice in a row, and fetches only a
difference that both looks saw. In 50 s at 70 jobs a second it fetched nine jobs. A repair after a fault still compares and fetches all.
With ten million such jobs, a routine round takes about three hours, during which a late row that one replica missed has two copies.

## Archiving waits

Closed jobs were archived every 0.12 s, in the midst of a burst's closes. They now gather for half a second, or up to 16 MB.
