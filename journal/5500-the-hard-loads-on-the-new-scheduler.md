# The hard loads on the new scheduler

**The question.** 0.15 handled deep shards, tiny jobs and one huge job badly, and none had been run on the new scheduler. `benchmarks/hard/` now has them.

## The first run

Three nodes of one reducer had three cores of a shared machine, and the load had two. Each figure is one run, before any change.

| Load | 0.15 | The new scheduler | Small jobs beside it, at p99 |
|---|---|---|---|
| 4 shards of 10,000, and the leader is killed | Never recovered | 30.5 s, as for 2,000 shards of 20. The longest rollout takes 30 s | 0.17 s |
| One shard of 4,000, and six deaths | `incomplete` | Final in 101.8 s, for 100 s of work | |
| 1,000,000 shards of one rollout | A sixth of the fleet | All of it | 0.19 s |
| A job of 50 ms rollouts | Small jobs took 10 s | 47,200 a second, of 51,200 | 0.66 s |
| 10,000 jobs of 50 rollouts | 1,166 results in 100 s | 1.32 times the work | **5.2 s**, and up to 12.7 in other runs |

So only the sweep needed work. [5501](5501-a-sweep-beside-small-jobs.md) has that.

## What a job costs

We sampled the reducers' main threads by their processor time, over 6,400 jobs. They took 8.8 ms a job, and the whole nodes 10.8.
A job makes about 11,000 calls of functions and 23 messages between reducers, and its replicas review it 17 times.

| Step, over three replicas | Share |
|---|---|
| Pooling | 28% |
| Votes and decisions, to open it and to close it | 19% |
| Reviews, which ask whether it is due and whose turn it is | 8% |
| The leader's turns and the gates, which also carry its 50 rollouts | 12% |
| Serving the submit and the wait | 7% |
| Announcing, claiming and loading it | 5% |
| The replicas' writes of its draws | 2% |
| Ticks, the garbage collector, the record of workers and the loop itself | 19% |

**The limit.** Pooling this job in a loop takes 0.93 ms, and its rollouts need about 0.75 ms. With 23 messages at 20 µs, which is a guess, that is about 2 ms. So the cost is five times the limit, and we did not cut it.
Outside pooling, no function has 2% to itself. What would cut it is to open and close many jobs in one step, in columns, as rollouts are. That is a redesign of the registers.

**A wrong guess.** Pooling took 2.5 to 3 ms in a reducer, so we blamed cold code and planned larger batches. But four repeats in a row there still took 2.3 ms each.
The same loop took from 1.05 to 2.6 ms on those cores, from one second to the next. The host was shared. Coldness is only a quarter, and figures from those cores vary by a factor of two.

## Waiters and queued jobs

- A wait is held for 60 s, and its answer then had the job's whole progress, which nobody saw. The SDK now asks for none until its last hold. A hold's end cost the nodes 4.7, 4.5 and 17.8 ms for 50, 40,000 and 500,000 rollouts, and now costs 1.3 to 1.7.
- The SDK visited all its open calls every 10 ms, which was 14% of a sweep's client. It now rests 10 µs for each.
- A connection could have 10,000 calls in flight, so a larger sweep had its waits refused each second. Only the token's limit of 50,000 is left.
- A queued job costs about 17 µs a second, in fingerprints and in looks at which of the log's segments are needed. That is left as it was.

## The interfaces

`python -m benchmarks.hard interfaces` times 28 calls on a job of 1,000 rollouts and one of 500,000, with three metrics, 20 groups, names and `uri`s of 100 bytes. This was one run on the shared cores.
On the small job, every call took under 0.25 s, and every command under 0.45 s. No call held a small job of another task for over 0.5 s.

| On the large job | Seconds | Why it is not less |
|---|---|---|
| Submit, status, label, extend, redo, result, delete | Under 0.08 | |
| `explain` or `logs` of one shard, and one page of rollouts, once it is final | 0.2 to 0.5 | Each reads all of the job's rows from the archive, unless a call has just done so. This is the widest gap, and is not fixed |
| Peek, export, `compare`, cancel | 0.8 to 1.1 | |
| `reports`, and `verify` | 2.3, and 6.2 | They fold draws into cells, and make an object for each report |
| `from_job`, with nothing to run and with a tenth more | 3.5 and 4.6 | 7 µs a rollout. It compresses the rows once to send them, and each replica does again to archive them |
| A backup of all the jobs, with 2,100,000 rollouts | 5.5 | |

A page of the list of jobs reads every open job on every replica. With 9,000 open, that took 0.04 to 0.07 s.
