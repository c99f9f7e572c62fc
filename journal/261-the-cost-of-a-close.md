# The cost of a close

## The problem

With 200 jobs of 2,000 shards ending at once, p99 was 270 to 350 ms, against 100 ms in 0.3.0. We knew that pooling was over
half of the difference, and suspected the two syncs in series and the whole tables that were sent again.

## A trace

Each function on the path was wrapped with a timer in every reducer, for one `burst` on 6 reserved cores with data in memory.
The timers add about a tenth. The figures are µs of CPU for one job, summed over its three replicas. Each column is one run.

| Step | Before | After | Limit, and from what |
|---|---|---|---|
| Placing 2,000 reports | 2,315 | 678 | about 100: writing 128 kB to memory three times |
| Is it due, with judging its 40 rivals | 358 | 146 | 40: one pass over the cells on each |
| Checksums | 154 | 124 | 70: one copy on each |
| The counted set, its names and its SHA-256 | 610 | 431 | 270: a copy and a sort on each, and 97 for one digest |
| Pooling | stubbed | 2,768 | the estimator's matter |
| The result's JSON | 59 | 139 | |
| Messages | 10, of 9 kB | the same | 10 |

"Before" already has the first two changes below. The burst is bound by CPU from end to end: the cores never wait for a sync,
since 200 closes share a handful. In steady load, with one close at a time, a close took 6 ms on 4 cores: 0.7 to seal, 3.9 to pool
while the promises came, and 1.5 to be accepted. The rest of that job's 27 ms went before the seal.

## What changed

| Change | Why | CPU that it saved a job |
|---|---|---|
| Coverage is checked only when the time to close has come, and an expected shard only until it is seen | After `close`, each new report made every replica read the whole table | `due` took 3.2 ms under `staggered --close expect`, and now 0.75. The first run's load was starved and the report path differed, so this is rough |
| Every light job is pooled while its promises are synced | It was only when nothing else was closing. Promises added reports in 2% of closes, and in none of a burst's | None. It takes a sync and a round trip off the path |
| A small table's pages are touched when its job opens | The first touch of fresh memory costs more than the reports that land there | 1.6 ms, moved to the submit, and only while memory is new |
| Rivals of all jobs are judged in one call | It is 25 calls into numpy, whatever their number | 0.13 ms |
| An acceptor with the proposer's checksum skips SHA-256 | The seal has just shown that the tables are equal | 0.19 ms |
| A promise that comes after the proposal gets the reports that it lacks | It was dropped, and the whole table followed | Not measurable: no traced run sent a whole table, before or after |
| Log segments end at random lengths | All three replicas log the same bytes, so all waited for a new file at once: 120 ms in one trace | None. Its gain in latency was not timed |

## A plain `close`

Its p99 was 154 to 163 ms on 12 cores, with a median of 131. A job that waits for `close` notes its arrivals only then, all at once, and the
drain took that for a fast pace. So any one shard in the next 120 ms, a straggler's too, prolonged it, though the manual says that a trickle does not.
The drain now starts with no pace. Shortening its 120 ms would have met the target too, by losing reports that are on their way.

## Can a close do with one sync?

No. Both shortcuts are now planted bugs in the Spin model, and both lose a saved report.

- **Skip the seal, and let only replicas with the same reports accept** (`SKIP_THE_SEAL_IF_ALIKE`). The first replica accepts its own value
  and dies. The next proposer must finish that value, though the other two had saved a report that it lacks. With every shard in, that
  report can only be a rival. But it may be the lowest attempt, or the one that shows a conflict, and we promise both.
- **Promise before the disk has it** (`SEAL_NOT_SYNCED`). A replica restarts, forgets its seal, and saves a report with the third.

The proposer could sync its own seal while it pools, and let the others' accept be their seal. That is safe with three replicas only,
and is as long as what we have: the longer of a sync and the pooling, and then a sync.

## On 12 cores

With a real disk, three runs in turn, p99 in ms. "After" is 5b0a71e, so it also has the new batching and log. It is from before the faster
estimator, and before the drain's change, whose gain was not measured. Each run has only 120 to 200 jobs.

| | 0.4.0's service | After |
|---|---|---|
| `burst` | 273, 293, 293 | 167, 184, 196; its receipts alone took 115 to 138 |
| Steady | 28, 29, 29 | 24, 26, 30; receipts 19 to 22 |
| `staggered --close expect` | | 48, 48, 50 |
| `staggered` | | 154, 156, 163 |

Through one fault, with `expect`, 200 workers, 8 cores and data in memory, p99 was 111 and 121 ms for a kill; 212, 268 and 329 for a pause;
and 210 and 236 for a cut. In between, cuts took 5 s: a busy node read a client's TLS hello before it had started TLS, so workers that
moved to it hung. I first blamed the shared relay. Printing where the stuck clients waited showed the cause.

## What failed

**Smaller steps, so that receipts would not wait behind pooling.** `burst` on 6 reserved cores with data in memory, four runs each in turn:

| Sealed work, and turns of pooling | Receipts' p99, ms | Results' p99, ms |
|---|---|---|
| 60 ms; 5 to 50 ms (kept) | 138, 166, 182, 191 | 273, 304, 304, 337 |
| 12 ms; 2 to 50 ms | 145, 158, 166, 182 | 308, 337, 387, 387 |
| 12 ms; 2 to 5 ms | 151, 151, 151, 191 | 352, 359, 397, 449 |

**Repeating a request after a wait that grew with the proposer's queue.** The queue was waiting for that very round, so the wait never
ended. Two of 200 seeded schedules found it, once they could fill the queue. It now follows only the peers' lag.

My wrong guess was that the protocol was the cost. After these changes, sealing and accepting are about a tenth of a reducer's CPU in `tenfold`.

## Left

- A seal checksums its table on the event loop: 70 ms for a million shards. Slices would need the promise to wait for them, and tables that differ need a second checksum.
- The last result of a burst comes from the reducer that proposes the most jobs, about 24 where the mean is 17. Idle replicas could take some over.
