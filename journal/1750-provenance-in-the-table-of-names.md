# Provenance in the table of names

**Problem.** Entry 1700 chose to let a row's worker key stand for a record. The table of names was built for a few hundred short strings that all jobs
share. A scheduled job now puts one record of a few hundred bytes in it for every shard. Three things had to be decided: how to find a worker's reports, how
to keep messages small, and what to do while a node of 0.9 remains.

## Finding a worker's reports

| Option | Verdict |
|---|---|
| Keep the worker's hash in the key's high bits, so that keys still compare | Not built. The table is shared by all open jobs, and the 24 to 32 bits left would collide among one busy worker's reports |
| Look every row up at a redo or a verdict | Not built. Every close of a job with a task asks this, once any worker is banned, and it is a Python step for each shard |
| **An index from each worker to the keys of its records** | Chosen. A redo stays one `isin` over the table |

Ranking rivals after a redo does look rows up, since it sees only contested shards. Two keys of one worker are no longer known to be alike, so such a rival
is kept among the beaten reports. That only keeps more, so `rivals.pml` is unchanged: a redo of a worker acts as a redo of every source that names it.

**A bug that the seeded simulation found.** A replica works a record's key out again from what it decoded. An age of `0` is encoded as an integer and decoded as `0.0`, so
the keys differed, and the reducer crashed on a row with no source. The tests had all used fractional ages. The key is now the hash of the record as a reader gets it.

## Slicing by bytes

A slice was 18,724 rows, or 1 MB. With records it would be 6 MB, or gigabytes for large shards. An exact size needs a Python step for each record, and the size
is asked for at every message that carries a proposal. So it is estimated from 32 records. A set of plain names is sliced exactly as before.
Lengths and scores are also limited to an equal share of 256 MiB for the job, which bounds what a wrong estimate can cost.

Reads that stop early broke an assumption elsewhere: thinning beaten reports took one read to cover a slice. It now reads until the slice is covered.

## Beside a node of 0.9

| Option for a report with lost draws or other workers | Against it |
|---|---|
| Save it under the plain name | The loss vanishes, and the result is biased in silence |
| Add its lost draws to `unscored` | That lowers coverage, so a job with a `min_coverage` of 1 would end incomplete for good because of a short upgrade |
| **Answer `unavailable` until the last node is upgraded** | Such shards wait. A node that is left on 0.9 past a deadline makes the job incomplete |

The last costs only time in the usual upgrade. A token's name and draws' lengths hide nothing, so those are just left off meanwhile.

## What it costs

`python benchmarks/provenance_cost.py`: three nodes of one reducer and the client on three cores, 50 jobs of 2,000 shards with 20 rollouts, three rounds.
Reports trickle in one by one, so even plain ones cost far more here than in a burst.

| Reports | A call of `report_scores`, µs | Reducers' CPU for each, µs |
|---|---|---|
| Plain | 31 to 33 | 24 to 28 |
| From a named token | 29 to 32 | 26 to 29 |
| With lengths and scores | 57 to 60 | 104 to 117 |
| And a tenth of the draws lost | 66 to 68 | 128 to 147 |

A token is cheap because its record is made and hashed once for each worker. With one job of 300,000 shards, one run each, the result came after 0.16 s when plain,
0.46 s with a token, 2.9 s with lengths and 9.8 s with losses.

**A wrong guess.** That run showed that the choice of where to pool still counted only reports. The job with losses was pooled in a thread, and its reducer peaked at
2,525 MB. By the same count, a job of 10,000 shards was pooled on the event loop. The cost now allows for the records' size. The large job then went to a process of its own: the
reducer peaked at 716 MB, the results took 3.8 and 9.8 s, and the longest stall fell from 0.34 to 0.22 s.

**Left to do.** Admission counts a job's cells, and not its records.

## In the SDK

A reporter keeps one batch in flight, and a batch has one source. With the provenance in the source, every timed report would have cost a round trip. So it rides at the
end of its record, padded to a power of two. Records of a batch stay alike in size, and both spools, retries, refusals and the limit on memory needed only the new size.
