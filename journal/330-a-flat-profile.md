# A flat profile, and the limit of each step

## The problem

`tenfold` at 615 jobs a second needs under 8.9 CPU seconds a million reports on 12 cores, and cost 11.6. No 300 s hold had been run, and
slow workers' late reports reach their full rate only after 200 s. With `--map-s 1` they reach it in 20 s, with a tenth of the open jobs.
That showed a cost that no short run had: **15% of a reducer**, for 1% of the reports.

## Where the time went

About 80 functions were wrapped with a timer of the thread's CPU, in every reducer: 6 reducers on 6 reserved cores, data in memory, 200 jobs a
second, late reports at their full rate. The timers add about a tenth. One run, before the changes below, on a machine that others also used.
The limits are estimates, from the same step with warm caches or from its system calls alone.

| Step | System calls, syncs, trips | Limit | Ours | Share |
|---|---|---|---|---|
| A client's message | a read and a write | 22 µs, the floor's | 60 µs | 11% |
| A batch: check, route, encode, send | a write for each reducer | 0.2 ms | 0.8 ms | 3% |
| Placing a row, in each replica | none | 44 ns | 80 ns, and 53 µs a frame | 4% |
| A commit | a synced write, two wake-ups | 60 µs | 0.5 ms, 0.2 of it zstd | 9% |
| A late row, in each replica | none | 1 µs | about 60 µs, with its frame's and the archive's share | 15% |
| Pooling a job | none | 0.4 ms (journal/221) | 1.3 to 2.0 ms warm, 2.5 here | 11% |
| Checksum and copy of a table, in each replica | none | 40 µs | 0.3 ms | 4% |
| Packing a job for the archive, in each replica | 2 syncs for about 60 jobs | 0.15 ms | 0.23 ms | 3% |
| A job's calls, votes and reviews | 3 syncs and 3 trips, all shared | | about 30 reviews and 25 messages | about 30% |
| Ticks, polls of the ledger, collecting garbage | | | | 4% |

By `perf`, 48% is the interpreter, 22% the kernel, 10% numpy and 3% our C. No line is over 4%. Nearly every step costs twice what it does in a
loop, since each runs with cold caches. That pointed away from any one function, and led to [331](331-huge-pages-and-one-core.md).

## What changed

| Change | What it gained alone |
|---|---|
| A frame's few late rows are cut out with slices of bytes, and grouped only where jobs have several | Not timed alone. Judging, cutting and keeping were 10% of the timers' total, and then 6% of a sampled profile |
| The log drops zero words, in place of zstd | See below. Compressing went from 3.4% to 0.7%, by the same two unlike methods |
| A table's rows are copied out in one native pass, not two of numpy | Not timed alone |

All three, on 12 cores with a real disk, one run of 600 jobs each: `burst` p99 went from 172 to 149 ms, its CPU from 3.8 to 3.4 s a million, and
its bytes on each disk from 74 to 56 a report. The earlier code also gave 211 ms on another machine, so the 23 ms are within the noise.

| The log's compression, on blocks of 1,000 rows | Bytes a row | ns a row, warm | After 3 ms asleep |
|---|---|---|---|
| zstd -20 | 42 | 64 | 113 |
| Zero words left out, in numpy | 43 | 33 | 186 |
| **The same, in 25 lines of C** | 43 | 15 | 51 |

It is cheap enough for a burst's large blocks, so the rule that guessed whether the disk was slow is gone. It finds no repeats, so rows with
many metrics or with `sample` names shrink less. We did not measure those. Blocks in zstd are still read. Our first version did not read them, and
replayed them as garbage from a log that looked whole. The stored fixture caught that.

## What failed

- **Caching the keys of workers and jobs.** `key_of` had a cache already: 825 against 796 to 848 ns a JSON report.
- **Slices of bytes for any number of late rows.** A flood went from about 5 to 7.5 µs a report, so numpy takes over from 150 rows.
- **A longer switch interval,** 2 ms for 0.2: 4% less CPU, which is within that test's noise, and the log's thread would wait longer.

## The targets that are missed, and what stops each

| Measure, on 12 cores | Target | Measured | What stops it |
|---|---|---|---|
| `burst` p99 | 100 to 125 ms | 149; 0.3.0 took 115 on that machine | Every job needs every worker, so none can close before about 55 ms. Then the busiest reducer proposes 24 jobs at over 2 ms each, and votes on 34 more. With the trip to the client, that is about 125 ms |
| Its CPU, s a million | 2.1 | 3.4 | Pooling alone is 0.9, and most of the rest is closing on three replicas |
| Steady p99 | 20 ms | 27, before these changes | In a trace on 6 cores: 5 ms until the load has sent all, 1.5 to place, 2 to 4 of receipts, 3 to pool, 2 to accept. A batch that splits adds 4. Pooling before the receipts would only delay those |
| Steady CPU | 39 | 47, before these changes | Idle processes burn about 18 (journal/272), and 600 messages a job about 13 |
| `staggered` CPU, one reducer a node | 33 | 47 on 6 cores, before these changes | 20,000 messages a second are the floor's 22, and idling is 10 |
| The same, default reducers | 43 | not run again; it was 84 to 93 | The same 22, 18 for idling, and 12 reducers waking for each round |
| A late report, in bulk | 3 times one on time | 3.2 to 4.3, one run on 6 cores | As in journal/270 |
| `skewed --close expect` p99 | 60 ms | 132, and 128 over JSON; p50 28. One run each on 6 cores | Probably the drain of 120 ms, which a small job gets when the shards that its team expects are too few for `min_coverage`. We did not confirm it |

Not built, each worth a few percent by this profile: pooling several jobs in one call, a late row's archive record without Python (4%), and polling
one member of the ledger in place of two (0.1 cores).
