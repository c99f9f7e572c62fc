# Where a burst of closes goes

**The problem.** 200 jobs of 40,000 rollouts took 0.49 to 0.54 s on twelve cores ([5363](5363-the-burst-on-quiet-cores.md)), where a close measured alone foretold 0.33.

## The trace

| Cause | Measured |
|---|---|
| **The cores are hyperthreads, shared with other machines** | A bare Python loop took 1.5 to 3.2 ms on one core within a minute, and a close 9.7 to 21 ms, in step with it (r = 0.89). Twelve closes at once took 9.1 to 15.4 ms each, and one alone 14.9 |
| Uneven shares | The busiest reducer took 1.3 times an even share. See [5562](5562-lending-by-work-left.md) |
| Votes, the log, answers and freeing | 5 ms a job over three replicas, or 22% of the CPU. No step has over a tenth of that |
| A reducer's first job | 21 to 29 ms, against 14 |
| Pooling in a thread, with 8 metrics | The loop's thread takes another 15 to 20 ms a job, mostly to get the GIL |
| The client, with 8 metrics and 50 groups | 4 to 7 ms a result. Four fifths of that was the garbage collector's, over 3,000 lists a result |

Our first guess was that twelve working sets of 13 MB overflow the shared cache. The first row refutes it.

## What was changed

No result changed by a bit, on 160 random jobs and three large ones. The first row is of old and new at once on one core, in three runs.

| Change | Gain |
|---|---|
| Four scans in C (`protocol/reports/_scans.c`) in place of numpy's strided passes, three more passes for the estimator, and work that metrics share | 4 to 12% of a close of 40,000, 2 to 8% with 8 metrics, and 8% for a million |
| A table marks each rollout's leading draw as rows come, and C counts its shards | Counting was 11% of what three replicas did beside pooling, and is 5% |
| A decoded set of many ranges is one array, and groups' results are not tracked | The client's 4.3 ms fell to 1.8 |
| A large job's peek keeps its figures, and peeks at once share one (`server/peeking.py`) | For a million, a repeat fell from 0.28 s to 0.034, and six at once from 1.2 s to 0.45 |

On twelve cores of one machine, the burst's p99 was then 0.385 s for a team's rollouts, 0.43 for workers', and 1.98 with 8 metrics. A noisier machine gave 0.40, 0.54 and 3.4. Each is one run.

Two figures looked like regressions, and are not. A first peek at a million took the old code 1.3 and 0.8 s, and the new 0.5 and 1.1, in turn on busy cores.
And saving a team's rollout takes both 45 µs in this benchmark, whose 600 workers flush about 67 at a time. With four workers, it takes 5.5 and 7.1.

## What lost

| Tried | Result |
|---|---|
| An allocator for numpy that reuses the latest block | 16.2 ms against 16.2 |
| Warming 32 MB of heap once a second | A reducer's first job fell from 26 ms to 19. That is 2% of a burst, for one more task |
| Holding the loop for 20 ms at a time while a thread pools | Half the switches, and 3% of the CPU |

## What stands in the way of 0.09 s

That allows 5 ms a job, and the votes and answers take as much. A close runs 2,450 different lines, nearly all once, and none has over 3% of its time but the copy out of the table.
A job of 400 rollouts takes 2.7 ms on a core to itself, so that much is the interpreter's and numpy's cost of calls, which no summary made ahead removes ([5321](5321-summaries-ahead-or-one-pass.md)).
Another pass in C gains about 1%. Only the whole estimator in C would gain much, and the client needs it in Python too.

A first peek at a million takes 0.4 s for the same reason: 0.27 s of it is the estimator's.

**Reading a part of a closed job** still reads all of it, in 0.18 s for a million. Its archive has one record with one checksum, and the result's digest is checked over all rows.
A part would need an index of slices in the stored format, and a digest that can be checked by parts. It is listed as a known issue.
