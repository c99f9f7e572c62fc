# Speed: each bottleneck, and what was tried

The goal was half the p99 of PostgreSQL used as a log. 0.1.0 reached 1.6x on `burst` and 1.8x on steady load.
0.2.0 reached 2.1x and 1.9x, and 0.3.0 reaches 2.5x and 2.4x. Two tools did the finding: py-spy on a reducer, and a throwaway trace of when each job was
flushed, sealed, pooled and committed. The development machine often had a load average near 100, so steps were
judged by profiles, and only some were timed on a quiet machine.

## On a quiet machine

12 cores, p99 in ms, three or more runs, three reducers a node (the baseline has two). Rows were timed on different hosts; PostgreSQL shows how far those differ.

| Commit | What it added | `burst` | Steady | PostgreSQL: `burst`, steady |
|---|---|---|---|---|
| `baseline` | | 287 to 507 | 31 to 34 | 244 to 272, 43 to 47 |
| `a00e52b` | steps 1 to 4, and the first placement of step 6 | 154 to 191 | 23 to 25 | as above |
| `79273a4` | step 5, and the ledger's own connection | 148 to 176 | 21 to 22 | not run |
| `6bf8d0b` | step 6 | 150 to 164 | 20 to 23 | 194 to 309, 38 to 55 |
| `52e31c7` | step 7, prefetching | 152 to 158 | 24 to 25 | 221 to 298, 37 to 53 |
| `848db9c` | steps 10 to 12; 0.1.0 took 164 to 192 and 25 to 28 beside it | 113 to 126 | 22 to 30 | 227 to 365, 46 to 56 |
| `093f1b6` | steps 13 and 14 | 100 to 108 | 21 to 22 | 199 to 264, 37 to 43 |
| `4d56461` | steps 15 to 19 | 104 to 107 | 18.0 to 18.8 | 227 to 290, 39 to 48 |
| `1356483` | the fixes from review; the third turn waited 696 s for the host's cores | 99, 100, 644 | 17.7, 19.0, 279 | 217 to 543, 41 to 85 |
| `adc806b` | fixes to recovery, on a contended host; `1356483`'s source took 110, 518, 118 and 17.6, 41, 57 in turn with it | 107, 217, 180 | 380, 38, 44 | not run |
| `69bf51e` | more such fixes, on an idle host; `1356483`'s source took 104 to 117 and 18.9 to 19.9 | 102 to 111 | 18.4 to 19.9 | not run |

The last two rows ran three rounds of steady load, in place of ten.

## The steps

1. **Small numpy calls.** Under `staggered`, merging, validating and splitting took 42% of a reducer's samples,
   since most runs hold one report. In C (`experiments/numpy_table.py` at `2ec590d` times both): 30 reports of one job went from
   145 to 8 µs, 100 reports of 200 jobs from 3,393 to 114 µs, and 60,000 from 37 to 2.5 ms.
2. **Flights that carried nothing.** Flushing whenever the loop was idle made 80 flights of 8 batches for each
   steady job. A fixed pause would have delayed a burst's second flight, so flights draw on an allowance of time.
   Least pauses of 0, 1 and 2 ms could not be told apart on the noisy machine (p99 31, 32, 36 ms); we kept 1 ms.
   With step 1, `staggered` went from 270 to 160 CPU seconds per million reports.
3. **One late report slowed its whole flight.** It sent every job and request down a path with a task each. Now
   only its own job is set aside. With the allowance, `tenfold` went from 1.94 to 1.12 s on the busy machine.
4. **Page faults and the file system's journal.** A synced 32 KB write took 0.47 ms appended, 0.40 ms into reserved
   space and 0.14 ms over zeros, so the log zeroes ahead while idle. The heap is kept mapped. Neither was timed alone
   in the service.
5. **Bytes.** Rows are sent and logged without repeated fields, about 22 bytes in place of 40 in a burst. We
   expected 20 ms. Side by side, the median went from 159 to 152 ms, inside the noise.
6. **Placement.** Hashing leaves some reducer with more than its share to pool. Choosing the least loaded reducer
   did not help: every acceptor filled the same gap, and one run had 13 to 31 jobs a reducer. Each acceptor now evens
   out only its own jobs: 20 to 24. Locally that took a burst from 135-150 ms to 101-131 ms, but the quiet machine
   showed almost none of it. One, two and three reducers a node gave 23, 21.5 and 21.2 ms on steady load; two, three
   and four gave 183, 152 and 147 ms on `burst`. The default is three quarters of the cores.
7. **Overload fed itself.** Followers repeated a busy leader's pooling after 150 ms (538 poolings for 200 jobs);
   they now wait 0.4 s, which a death cuts short. Overdue flights were retried job by job; they are now resent
   together. Four million reports on 4 cores went from 22 and 44 s to 11.6 and 12.1 s. Pooling one job per turn of
   the loop, to keep heartbeats flowing, gave 15 and 36 s and was dropped. [The collapse](05-scale.md#the-collapse)
   was eased, and step 11 cured it.
8. **The tail under faults** sat at 1.01 s, the cap on the drain after `close`. Each step of a node's return had
   restarted the drain, though a return strands no report. Only a death does that now, for 0.3 s in place of 0.5 s,
   and the cap is 0.8 s.
9. **Listing.** etcd 3.4 walks a whole range whatever its limit, so indexes are read in growing spans of time. That
   does not help when 100,000 jobs close within 90 s, as in our benchmark. [Pages](23-many-stored-jobs.md) replaced it.
10. **Pooling** went from 1.7 to 0.75 ms a job in a busy reducer, with [native kernels](16-pooling-kernels.md).
11. **The collapse had a square in it.** A resent batch that met closed jobs was searched once for each job: 2,000
    scans of 4,000 reports, for each of 1,000 workers. Now one test clears a job's whole run, and a batch is read once.
    With flights cut at 2 MiB and step 12, four million reports took 3.1 to 3.6 s on 4 cores, from 12 s. Counters then
    showed two more wastes. Followers began to close nearly every job (5,437 tries for 2,000), so they now wait 2 ms
    longer for each sealed job that they hold: 2,000 tries. Lagging replicas took queued reports for gaps (21,431 pulls
    on 2 cores), so they now compare less often: none. With several reducers to a core, work is still repeated:
    36 reducers on 6 cores took 10 to 12 s, and pooled each job 2.5 times. Everything on 2 cores took 9 to 20 s.
12. **Pooling in turns.** A queue pools a reducer's own jobs first, and at most 32 in a turn of the loop. We
    expected small turns to help a burst, by overlapping the ledger. In four runs each, 4 jobs a turn gave 97 to 112 ms,
    8 gave 95 to 111, and 32 gave 96 to 106.
13. **One write for a turn's frames to a peer.** About 5% off a burst, which is inside the noise of our four pairs.
14. **Thin runs.** Under `tenfold` a frame has 1.2 reports for each job, and a replica spent 2 µs on each, nearly all
    of it cache misses on a dozen Python objects. Tightening the loop in Python hardly moved that. Leases let C merge a
    whole frame, and leave the decisions in Python. A reducer's time for a job fell from 32 to 24 ms on 3 nodes, and from
    39 to about 26 ms on 12. `tenfold`'s p99 went from 0.51 s to 0.18 s over steps 10 to 14.

Steps 15 and 16 were found with a third tool, `experiments/in_turns.py` at `2ec590d`, which changes the variant every second
within one run. The machine then drifts alike for all, and 400 jobs a variant show 0.5 ms at the median on a busy machine.

15. **Receipts got in the result's way.** A trace showed a closing job waiting for a core while nine reducers answered
    600 workers, and the workers read those answers. Nobody's result waits for a receipt, so a crowd's receipts are now held.
    Steady load, 360 to 440 jobs a cell, p50 and p90 in ms:

    | Receipts | First run | Second run |
    |---|---|---|
    | At once | 13.9, 16.7 | 14.2, 18.0 |
    | Held 12 ms: always; for flights of 4 or more requests; of 8 or more | 12.0, 14.1 | 12.5, 15.6; 12.5, 15.6; 12.8, 16.6 |
    | For 4 or more, held 8 ms; 20 ms | | 12.8, 17.2; 12.5, 15.5 |
    | At once, with no log at all (a bound) | 12.3, 15.7 | |
    | Held, with no log (a bound) | 11.5, 14.1 | |

    We chose 4 requests and 15 ms. The last row shows that a native log writer could gain 0.5 ms, so none was built.
    The cost falls on receipts, which the benchmark does not time. Review found that 16 workers flushing to one busy job
    went from 8 to 20 ms a flush, so a job's receipts are now held for 50 ms in any 2 s: 6 ms at the median, 21 at p99.
    The gain needs reports that arrive together. `staggered` and `burst` have none of it.
16. **Flights were still too thin.** Under `staggered`, a reducer's share of a core, and p50 and p90 in ms:

    | Change | Core | Latency |
    |---|---|---|
    | None | 55% | 132, 137 |
    | **Draw 0.5 ms, not 0.1, for each worker with a job of its own** | 29% | 130, 136 |
    | That, and gather writes to peers for 4 ms | 26% | 142, 148 |
    | That, and gather the log's blocks for 4 ms | 26% | 130, 139 |

    Gathering the log would slow every lone report by 4 ms, or need a second allowance, for a tenth more. Charging more
    for each frame did as well as the chosen way, but would have cut a lone worker's flushes to a third.
17. **A busy cluster loaded its own ledger.** On 12 nodes etcd answered 482 questions about its leader each second, and
    242 transactions: any answer 50 ms overdue set them off. They now slow down while the ledger keeps committing, and
    were 205 to 331 a second. A leader that stops gracefully under such load is noticed after 84 to 123 ms, from 18 to 39.
    Every reducer that lagged also rescanned all open jobs each second, and told clients that it was cut off if that was
    slow. Rescans now have a budget. Our first version let a reducer that had been cut off report well up to 15 s before it
    knew of new jobs; it now rescans at once. We did not pace transactions: that would slow a client that submits in a loop.
18. **The cost of a job in a flight.** With more nodes, each flight has fewer reports of each job. Handling those runs
    was a third of a reducer's time on 12 nodes. Dealing is now native, and votes are counted on bitmaps: those two went
    from 15% of samples to 8%.
19. **Leased tables hang in a list.** A dict cannot be read ahead, and each look-up missed the cache three times. Look-ups
    and merging went from 16% of samples to 12%. GCC dropped a function that only prefetched, until it was inlined.
    Huge pages showed nothing again (31.6 and 30.9 ms a job, against 32.0 and 31.4).

## What did not help

Steady load at 0.2.0, p99 in ms, four runs each on a quiet machine, in turn. None was kept.

| Change | p99 |
|---|---|
| None | 22.6, 18.9, 19.6, 19.8 |
| No archiving at all, as a bound on what better timing of it could gain | 20.7, 18.3, 18.4, 22.6 |
| Sleep 0.5 ms before a flight, to wake less often | 21.7, 19.1, 17.7, 20.9 |
| etcd writes its database every 2 s, not 0.1 s | 22.2, 18.7, 18.4, 21.1 |
| etcd on two threads, with a lazier collector | 22.6, 18.5, 18.8, 21.8 |

On the busy machine, huge pages for the heap, batch scheduling and no least pause showed nothing either. Latency
there followed the load generator's own processor time in every variant: the host's speed decides more than these do.

## What is left

A steady job's 13 ms, traced on the development machine before step 15: 6 until its last report is on the first
replica, 1.5 to pool it cold, 1.2 more for the seal, 3 in the ledger, and 1 to the client. The ledger is within 0.2 ms
of an empty transaction. What remains is mostly the cost of 600 messages, in the kernel and in cold Python. A burst fills all
nine reducers from its first report to its last result, so only less processor time will shorten it.

## Wrong guesses

- That a burst was bound by the disk. Nearly halving its bytes changed little.
- That more reducers would keep helping. Past three a node, 12 cores are simply full.
- That timings on a few reserved cores of a busy machine would predict a quiet one. They misled in both directions.
- That the collapse came from long turns of the loop. They set it off, but the search of step 11 made it last a minute.
- That steady load's last 2 ms were in cold code or the log. They were in work that no result needed.
- That uvloop queued our writes behind pooling. It writes at once.
- That py-spy's lines were costs. With a node on one core, any call that lets go of the interpreter's lock collects the
  log thread's time. `perf` told them apart.
- That porting the estimator would cost its readability. The array passes moved, and the decisions stayed in Python.
