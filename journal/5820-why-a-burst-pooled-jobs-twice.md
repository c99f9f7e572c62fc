# Why a burst pooled jobs twice

**The problem.** With 8 metrics and 50 groups, the burst had gone from 2.0 to 2.8 s at p99 to 2.9 to 3.6 ([5660](5660-the-limits-on-a-quiet-machine.md)). A job took 183 to 390 ms of CPU in it, and 65 to 80 alone.

We logged each pooling with its reducer and its time, in bursts of 100 jobs on six reducers and seven cores. That gives a reducer the load of the full burst.
The machine's load was 25 to 80, and one pooling's time varied twofold. So old and new ran in turn, and the counts are firmer than the times.

## Four faults of [lending](5562-lending-by-work-left.md)

| Fault | How it showed | Change |
|---|---|---|
| The first reducer to seal its jobs lent most of them, to siblings that had only yet to seal theirs. Those lent theirs in turn | 72 loans of 100 jobs in a run that a profiler slowed, at 11 ms each to send | A sibling owes 30 ms of work at most, so one costly job |
| A borrowed job queued behind all of the borrower's own, and so was always overdue | 106 to 112 poolings | It goes first |
| A borrower pooled its next plain job before it sent the last one's result, and a loan was overdue after 90 ms | A lender pooled a job 27 ms after its borrower had | It sends before it pools, and a loan has 0.25 s more |
| A plain job's rows went to siblings that were not its replicas | Ten loans took one lender 90 ms, when a pooling took 14 | Rows travel only if that takes under a third of their pooling |

The rules had been chosen in virtual time, with light jobs that cost nothing to send. That experiment shows none of the four, and gives the same times now.
The first two grow as a host slows, since more loans become overdue. A reducer with much work left now also offers less often.

| Change | Case | Before | After |
|---|---|---|---|
| The first two | 8 metrics: poolings; ms of CPU a job; p99 in s | 109, 106; 136, 124; 2.30, 2.14 | 101, 100; 112, 110; 1.97, 1.95 |
| The third | A team's rollouts: poolings | 107, 109, 107 | 103, 104, 101 |
| The last two | Any worker runs each: ms of CPU a job beside one pooling | 7.0 to 10.7 | 5.8 to 6.1 |

## The GIL

A costly job is pooled in a thread, and the loop's thread took another 20 ms for each. Three fifths of its samples were where it waits for the GIL or the kernel.
The two threads were on different cores, so each turn woke a core that another reducer was using. In a burst, the pooling thread now keeps to the loop's core.
In three pairs, the loop's ms a job fell from 15.6, 20.2 and 21.7 to 10.4, 13.8 and 15.5, and p99 from 1.55, 1.92 and 2.26 s to 1.40, 1.75 and 1.76.
Those pairs pinned it from outside. It follows only a loop that has a core of its own, so where each reducer has two cores or more, it mostly stays free.

## Less work for each job

No result changed by a bit, on 2,400 random jobs and five large ones. Each gain is from old and new in turn on one core, unless it says otherwise.

| Change | Gain |
|---|---|
| The copy out of a table works on local copies of its structs, and fetches ahead | 0.85 ms to 0.55, and 1.2 to 0.65 with 8 metrics |
| A team's lost draws need fewer strided passes. Shards with equal counts of passes share their moments. The check that a result reads back leaves out its sets of shards | 9% of a team's pooling, 1 to 3% of others' |
| Each metric finds its fences, medians and sorted distances once, and a group of one range takes a short cut | 4% with 8 metrics |
| Counting a closed job for `/metrics` waits a second in a burst | 2% of the burst's samples. It is put off, and not saved |
| `report_rollouts` checks plain arguments more quickly | About a tenth of 110 µs a call |
| A table knows which causes its rows have had | A read of progress no longer walks a table that only lost draws to preemption. That was 10 ms on each replica for a million |

With all of these, a team's burst took 0.35, 0.40 and 0.37 s at p99, against 0.43, 0.41 and 0.42. A job took 17.5 to 19.5 ms, against 20.0 to 22.4.

The two changed C modules ran their tests clean under the address and undefined-behaviour sanitizers. Sharing the interval's rooms and skew between its copies gained under the noise, and stayed out.

## Saving

`closing_burst sdk --jobs 100 --reducers 2 --workers 4` sends batches of 10,000, each rollout with its length, `uri` and list of lost draws. In six runs on busy cores, a rollout took 6.6 to 7.9 µs over three replicas, and 99 to 103 bytes on each.
A leader's draw, in `million`, took 2.7 to 3.6 µs and 89 to 102 bytes. With 8 metrics it takes 157 bytes.

## What stands in the way

- **0.09 s.** Of a plain burst's 0.37 s, the first 0.05 pass before most reducers have a job to pool: the one client packs and sends its reports, and the replicas seal. The rest is 12 ms of pooling and 6 of votes for each job.
  Pooling runs 1,860 lines, and the costliest 130 make up 55% of it. With 8 metrics no function has over 4%, and nearly all of the work depends on the metric's scores.
- **A peek at a million.** Its pooling took 0.26 to 0.36 s of user time in a fresh process, and 0.004 to 0.48 s in the kernel, for the same 480 page faults. So its spread is the price of touching 320 MB, which we take to be the hypervisor's.
  We guessed that the heap was trimmed and regrown, but a higher threshold left the count of faults as it was.
