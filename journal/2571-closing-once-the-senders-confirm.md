# Closing once the senders confirm

**Problem.** After a `close` with no `expect`, a job waits 120 ms for reports in flight. That is most of `staggered`'s p99, whose target is 60 ms.

A patch against `0d9a2c02` halved that p99. It was not applied, because it had no model and no tests, and had met no fault. [Entry 2891](2891-the-confirmed-close.md) has what was built from it.

## The design

1. An SDK that has reporters says so as it connects.
2. When the job's first replica gets the `close`, it asks every reducer, and each asks all of those clients about that job.
3. A client sends the job's reports at once, and then confirms on the same stream. The reducer answers when they are saved.
4. Once all reducers have answered, the job is due. The seal is unchanged, so every saved report still counts. With any silence or doubt, the usual wait applies.

A reducer has a doubt while an older SDK reports to it. It also has one if, in the last 2 s or the latter half of the job's age, it took reports over plain HTTP, lost a sender, turned reports away for now, or got a
first report within a second of a connection. That last rule is for fleets with a process for each shard, whose last sender may still be connecting. A reducer asks at most 3,000 clients a second.

## Measured

`staggered --duration 20 --audit-share 0.03 --cluster-cpus 0-11` has 400 jobs. The two took turns on 32 quiet cores. Every run passed its gates, and counted all of the healthy workers' shards.

| | Without | With the patch |
|---|---|---|
| p50, ms | 134, 135, 134 | 45, 44, 45 |
| p99, ms | 156, 146, 147 | 68, 71, 68 |
| Slowest job, ms | 163, 151, 164 | 144, 76, 75 |
| Receipts' p99, ms | 72, 66, 69 | 79, 79, 76 |
| Service's CPU seconds per million reports | 92, 86, 88 | 100, 98, 103 |
| Senders' CPU seconds | 55, 53, 54 | 66, 64, 67 |

So it misses 60 ms, and costs the service 13% more CPU and the senders 22%. Confirmations are read only at a round, every 25 ms. We suppose that the slow jobs are those with one that just misses a round.
Reading the sockets while a check is open is the next thing to try.

Two designs were not built. A sender's next batch could serve as its confirmation, which needs no message but takes two rounds, and idle senders must be asked anyway. A check that names no job
would have every sender send an extra batch.

**Before it is applied,** it needs a model, seeded runs with senders that hold reports, and tests of reconnects and of forked children. It has not been run at `tenfold`'s rate, where most polls would be
refused and wasted. The first replica should stop asking for a while after a refusal.

## No regression in steady latency

Entry 2190 saw p99s of 58 to 134 ms for `staggered --slow-share 0`. On a machine whose cores waited under 0.2 s for their host, it had 32, 33 and 35 ms, and 0.9.0 had 32, 31 and 28.
But CPU has risen by 15 to 22% since 0.9.0, in `burst` and both steady loads. Its cause has not been looked for.
