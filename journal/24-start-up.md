# A start with many stored jobs

## The problem

The target is that 100,000 stored jobs slow neither start-up, listing nor a new job. In 0.2.0, a restart of all nodes
took about 2.8 s longer with 100,000 jobs than with 2,000. One start of each, with etcd's log at `info`, divided it so:

| Step | 2,000 jobs | 100,000 jobs | Grows with |
|---|---|---|---|
| etcd opens its file | 0.01 s | 0.18 s | the file |
| etcd reads its log, twice | 0.05 s | 0.55 s | the segments of 64 MB that it keeps, usually two |
| etcd 3.4 builds its index, twice once it has a snapshot | 0.02 s | 0.95 s | one key for each result |
| From the ledger serving to the node being well | hidden by Python's start | 1.65 s | the jobs within `keep_reports_s` |

The last step is each reducer's check that it has its copies. [The independent check](80-independent-check.md) got
past every earlier attempt to stop that check early.

## The reducer's check

| Option | Check of 100,000 jobs | Against |
|---|---|---|
| Job by job, as in 0.2.0 | 1.6 s | |
| Parse only its own entries, read ahead, and decide by sealers, not by job | 0.57 to 0.65 s | Half of that is SQLite looking up each key. |
| **That, and read the archive's keys in one query** | 0.30 to 0.37 s | It still grows. With 2,000 jobs it takes 0.04 to 0.11 s, mostly to verify the newest 100. |
| A checked-up-to mark in the archive, written with the copies | no growth | It trusts what it does not read. See below. |

A mark would be right for an old, empty or replaced archive. It would have to be a ledger revision, since restores and
slow clocks put jobs behind any date. It would then be wrong after `recover` has taken revisions back, after a change of
nodes or of `keep_reports_s`, and after a clock has jumped ahead and expired copies. Each needs a rule. No rule covers a
row that has gone from a damaged file, or a damaged page of the key index, and a start finds both today. A digest for each
page of the ledger's index would cover those only if it were computed from the rows, which is the work that the chosen
option does.

The mark was not built. `experiments/start_floor.py` gives the most that it could gain, with reducers that stop at their
first whole page. Nine restarts of each, in turns, took 3.66 s (3.25 to 4.28) with the full check and 3.28 s (2.98 to
3.72) without. Timed inside the reducer, the difference is about 0.25 s. So a start still compares every kept job with
the rows that are really there, and no stored format changed.

Two details keep it as strict as looking up each key. If rot has put the key index out of order, a look-up can miss a key
that a scan sees, so the scan then vouches for nothing. And a failed repair stops reading ahead, or a slow link could
keep a start from ever ending.

One case is still decided job by job: on four or more nodes, the jobs of a node that has left, whose stand-ins are
chosen by hashing. That was not timed.

## etcd

Nothing was changed. Times are from starting etcd until it serves, with 100,000 jobs, in turns.

| Option | Time | Why not |
|---|---|---|
| As it is | 1.52 to 1.89 s | |
| `GOGC=400`; `off` | 1.37 to 1.57 s; 1.52 to 1.68 s | At most 0.3 s, within the noise, for a heap that may grow 2.5 times as large. |
| One segment of log, not two | 1.66 to 1.91 s, against 1.66 to 1.80 s | No gain. |
| A later etcd | not measured | Its source reads one key where 3.4 builds the first index, which should save about 0.5 s. conda-forge and Debian 12 had only 3.4. |
| [Fold the results into pages](23-many-stored-jobs.md#options) | not built | It could remove most of the 0.95 s. But it changes the guard that makes a result write-once, costs each new job a read, and ends rolling back to 0.2.0. |

## Result

`python benchmarks/stored_jobs.py`, three runs of each in turns, on eight cores of a busy machine. Each figure is the
median of three restarts of all nodes, in seconds.

| | 2,000 jobs | 100,000, settled | 100,000, straight after the fill |
|---|---|---|---|
| 0.2.0 (`92b7d8c`) | 1.69, 1.64, 1.89 | 4.51, 4.41, 5.01 | 5.04, 5.51, 6.38 |
| After (`1d93a5e`) | 1.70, 1.75, 1.98 | 3.01, 3.00, 3.81 | 4.40, 4.12, 4.20 |

The growth fell from 2.8 to 3.1 s to 1.3 to 1.8 s, so **the target is still missed**. About 0.25 s of that is the check,
and the rest is etcd. Listing and a new job did not change. An empty disk took 15.7, 17.4 and 19.8 s before, and 13.7,
21.9 and 16.7 s after.

## Wrong guesses

- We put etcd's share at 0.7 s and the check's at 1.6 s. They were about equal.
- We expected batches of look-ups in SQLite to be cheap. They took 2 to 5 µs a key, and one scan takes 0.3 µs.
- We expected the older segment of etcd's log to cost 0.25 s. Removing it showed no gain.
