# A rollout's uri is text in a column

## The problem

When 200 jobs of 40,000 single rollouts ended together, 0.15 took 13 to 15 s at p99, against a target of 3 s. Each `uri` gave its
rollout a `Provenance` object with a hash of its own. Every replica then looked up 40,000 objects to seal the job, and encoded them again
to archive it (entry 3860).

## The options

| Option | Why not, or why |
|---|---|
| A bag of text beside the rows, searched by hash. This was the prototype, at 2.7 s | Any two uris of a job must have different hashes. Resends added copies, and a set that lacked a uri lost it without an error |
| A size in the row, and nothing else | Checksums, repeats of late rows, resends to closed jobs and backups all compare rows. Each would have had to compare text too. Not built |
| **A size and a hash in the row, and the text in the order of the rows** | Whatever compares rows compares uris, unchanged. The hash only has to tell apart the rivals for one cell |

The *tag* has 14 bits of size and 47 of XXH3. It takes the place of the likeness, so rows keep their layout, and old rows are read as they are.
An open job keeps its text in one `bytearray`, with the tag and start of each cell's first uri. A cell's other uris go in a dict.
Once those outweigh the index, and after a redo, the text is rebuilt from the rows that the table still has.

The digest covers the text itself. A sender that makes two of its own uris for one rollout collide could give two replicas different text for
equal rows. The copy that is not the proposer's would then fail its digest when it is read, as a damaged one does. That was not tried.

Late rollouts keep the old form, with the uri in a source. They are rare, their chains have many formats, and a repeat of one from before the
upgrade is still seen as a repeat. The price is that three places must compare a row in both forms: rivals of a closed job, resends past its
limits, and whether a result covers a backup's pieces. The third was missed at first.

## What each change gained

Three reducers closed 50 jobs, which is their share of 200 on twelve. They shared four cores with the client, on a machine whose load was
25 to 75 on 32 cores, so times vary by half between runs. CPU is the sum over the three, for one job. All rows had the same estimates.

| Code | p99 in s | CPU, ms a job |
|---|---|---|
| 0.15 | 8.0, 8.7 | 494, 532 |
| Only background work waits (entry 5031) | 4.4, 4.8 | 221, 268 |
| All below, but background work does not wait | 1.8, 2.4, 2.6 | 109, 126, 152 |
| Uris in a column, and background work waits | 1.08, 1.09, 1.14, 1.20, 1.32 | 56 to 69 |
| With a table of up to 6 MB copied in one step, so that only the proposer digests it | 0.93, 0.95, 1.21 | 47, 52, 61 |
| The same, in five later runs | 1.05, 1.07, 1.26, 1.65, 1.65 | 58 to 79 |
| With such a job pooled on the event loop. Not taken | 0.88, 0.94, 1.03 | 41, 51, 55 |

So the gain from one copy is within the noise between runs, though it does save two digests of 2 ms each. The estimator's columns changed in the
same hours, and every row but the first has that change. `conclude` now takes 20 ms, half of it in the fold, and is the largest part left.

`benchmarks/closing_burst.py --jobs 50 --reducers 1` sends through the SDK from 600 workers. It gave 11.25 s for 0.15, and 0.92, 1.26 and 1.56 s now.

| For one rollout | 0.15 | Column | And packed by columns |
|---|---|---|---|
| Saving in messages of 1,000, over three replicas | 26 to 53 µs | 9 to 10 | 3.9 to 7.1 |
| Saving from the SDK's 600 workers | 76 µs | 27 | 20, 25 |
| Memory on one replica | 524 to 539 bytes | 129 to 145 | the same |
| Log | 166 to 216 bytes | 96 to 117 | 84 to 94 |

One job of 1,000,000 took 6.3 s in 0.15, and takes 1.6 to 2.4 s. Pooled in a thread it took 0.98 and 1.05 s. It still gets a process, since a
thread slows every other job of its reducer, and keeps its peak of memory.

Whole shards: 200 jobs on three reducers took 0.22 to 0.29 s at p99 in 0.15, and 0.21 to 0.26 s now, in six runs each. With 50 jobs they took
0.054 to 0.073 s, and 0.065 to 0.083 s now. That gap was not explained. With 200 jobs, the commits just before and after this change did not differ.

## Not taken from the prototypes

- Copying up to 128 MB in one step stalls the loop for about 0.1 s.
- Pooling 40,000 rollouts on the loop gained no more than the noise, and makes each turn 20 ms long.

## For the move to the table of draws

- Stored jobs have a uri in either form: in a source, or as a tag with `Reports.uris`. Both must stay readable.
- `model.spans.gather_text` is shared with the draws' text. `uris.Uris`, `_uris.c` and `reducer/outcome_columns.py` serve only cells.
- The SDK still sends a `Provenance` for each rollout, and HTTP packs one rollout at a time. Neither is hashed or kept.
- A page of a listing adds up the sizes of all earlier rows to find its text, at about 3 ns a row.
