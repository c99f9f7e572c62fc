# A load generator that many machines can share without talking

## The problem

The same load has to come from six processes beside the service, and from a thousand one-core machines with
no link between them. It must cost little, since it shares cores with what it measures. And each result must
be audited against what was really sent.

## Options

| Option | Cost |
|---|---|
| Draw every report from one seeded generator, and let each part keep its share | Each machine makes all 4.4 million reports of `tenfold` to send 4,400. A sixth of them takes 1.8 s, so about 11 s |
| Make them centrally and ship them | Needs a channel to every machine, and another to bring back what was sent |
| Make each report a hash of (seed, job, shard), and deal shards by arithmetic that a worker can invert | One worker's share of `tenfold` takes 0.06 s, and of `staggered` 0.03 s |

We chose the third; the first two were costed, not built. Duplicates and retries were the hard part, as they
cross workers. Each lane backs up one other lane, chosen per job, so a worker computes two lanes and no more.
The auditor makes a job's reports again from the seed, so a soak stores only a digest and a few numbers a job.

## Other choices

- **Open loop, with no task per worker.** One loop hands precomputed bytes to each worker's reporter, and the
  SDK batches whatever waits. In a profile of a generator at 12,000 batches a second overall, the time was in
  the event loop, socket writes and the SDK. The schedule's own sleep was the only line of ours in the top 14.
- **Timers.** The event loop counts whole milliseconds, so a long sleep blocks for its last 2 ms. Batches still
  leave 1.8 ms late at the median with `--slow-share 0`, because 100 workers share each process. That is
  counted as latency.
- **The error gate needs a run in which nobody lies,** but the measured load has a liar in every job. We keep the
  liars, and pool honest values for the counted shards. That is exact, since another gate holds each result
  to `pool` of its reports. Slowness here is independent of scores, so this gate sees lost shards but not the
  bias of cutting slow ones; the coverage gate and `stragglers` see that.
- **Rounds with a map phase overlap.** One round of 200 has 200 jobs in flight only for an instant.

## What failed

- uvloop makes a descriptor non-blocking when it watches it. A generator's summary then failed to cross the
  pipe, but only once it was large, which is when the service had refused many reports.
- The `exact` gate failed 166 of 200 jobs by tiny amounts. The estimator had been edited between the
  cluster's start and the audit. Measure from a copy of the tree that does not change.
- One timed `cut-node` run, with about five runnable processes a core, had latencies of 50 s and lost jobs.
  It did not recur in three later runs (p99 0.80, 1.13 and 1.11 s).
  Its cause was not found.
- Some `skewed` runs printed an RMS error of over 10 standard errors, where others printed 1.1. We pooled the jobs of up
  to 3,000 shards of `skewed --rounds 2` offline, for seeds 0 to 39. Eight seeds gave 12 to 44, and the rest 0.9 to 1.3. Without
  the jobs of one or two shards, all 40 gave 0.9 to 1.2. Each of the eight had such a job that a liar reported on,
  which [only `value_range` can bound](../docs/internals/estimator.md), and whose `clip_bound` was rightly absent.
