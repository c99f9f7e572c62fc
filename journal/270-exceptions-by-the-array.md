# Late and refused reports, by the array

## The problem

A row that did not plainly fit an open job was judged in Python on three replicas, and tallied in Python by its sender:
30 to 84 calls a row. So 500,000 reports to a mistyped id stalled small jobs, slow workers wore capacity down, and
retrying workers could starve a recovering replica.

## Options

| Option | Why not, or why |
|---|---|
| Every rule again in numpy | Two copies of the rules. About 35 calls for a frame, where a usual frame has three or four late rows |
| Gates for closed jobs in the native module | C would decide between late, counted and void |
| **Sort rows into groups that no rule can tell apart, and judge the first of each** | The rules stay in one function of one row. Under 32 rows, nothing is sorted |

The groups' columns must cover all that the rules read. A test holds random frames against the same rows sent alone.

The tally compares whole lists when a quorum's answers agree, which they nearly always do. A replica that can vote on no
row of a frame answers `Nothing`. We did not make it do so when it can vote on some: two replicas that each lack a
different partition would then stall both.

The price is in the words. `closed` and `void` no longer quote the shard, and in a large group of invalid reports all but
the first say "as with shard 17: ...". Messages between nodes are unchanged.

## Figures

`python benchmarks/exceptions.py 300000`: CPU microseconds a report in all three reducers, on 8 reserved cores with the
data in memory, one run each. Late rows include their storing, which became an append in the same release.

| Reports | One job, 0.4.0 | Now | 200 jobs, 0.4.0 | Now |
|---|---|---|---|---|
| On time | 2.4 | 1.2 | 1.5 | 1.1 |
| Late | 38.6 | 4.2 | 44.3 | 6.1 |
| Unknown job | 15.7 | 2.1 | 18.5 | 2.8 |
| Out of range | 19.1 | 2.4 | 21.5 | 3.6 |
| Malformed | 5.6 | 1.1 | 6.3 | 1.1 |
| A small job's longest time beside them, ms | 340 | 35 | 388 | 52 |

**The target of 3 times one on time is missed** for late reports (3.5 and 5.6) and for those out of range in 200 jobs (3.3).
What is left is spread thin: a verdict for each job on each replica, a detail for each row in every answer, and a late row's
second write. Answers with runs in place of rows would be next, behind the format gate.

## Restarts

`python benchmarks/restarts.py`: all nodes are killed with 1,200 open jobs, and restarted under 4,000 workers that each retry
25 reports. With a real disk, and the load on the same 12 cores, all 20 restarts saved everything in 4.6 to 6.2 s. On 8
reserved cores with the data in memory, ten took 2.4 to 3.1 s, and two of 0.4.0 took 5.6 and 6.6. Those two did not meet its
stall, which was seen once in six, so the tests that fail on 0.4.0 are those of the cause: calls a row, and the whole answer.

## The native module

Its argument format had nested tuples, so CPython put ten buffers in a list with room for eight. AddressSanitizer cannot see
that from a module built with it, since the list is CPython's. The test therefore also forbids nested formats.

With 1,500 open jobs and cold caches a row took 120 ns, far more than its copy. Fetching gates ahead, huge pages for `seen`,
and running a block's binary searches side by side gave about 105, 95 and 78. Rows in order take 44, so the rest is
mostly cache misses. A plain repeat no longer goes back to Python, which took `_contest` (2%) out of the profile of `tenfold`.
