# Jobs that were not final under overload

## The problem

Three nodes of one core each, at 150 jobs a second, left [2 to 19 of 3,600 jobs](05-scale.md#on-one-machine) with no
result. `simulate` said only `timed_out`, which it would also have said of a job that the service had left open for good.

## Method

The load was that of `benchmarks/scaling.py`, for 24 s, on a shared machine. A scratch copy of the client logged each
refused submit, when each submit returned, and when each batch that met `unknown_job` was first written to its socket.
Afterwards the jobs with no result were read again, and each open one was sent all of its reports. At 200 a second, that
last step took only the first 400 such jobs.

## It was refusal

| Jobs a second | Jobs refused at least once | Jobs that met `unknown_job` | Not final |
|---|---|---|---|
| 140 | 5 of 3,360 | 0 | 0 |
| 160 | 623 of 3,840 | 106 | 52 |

Every refusal was a 429 with a hint of 2 s, for `max_open_shards_per_reducer`. A job is submitted 3 s ahead and stays open for
about 13 s, so these rates are near the 5 million shards that it allows. The client tried again until the job was
accepted, 7 to 10 s late in the eleven that we listed. By then the generator had sent its first reports, and does not send a
refused one again. The job stayed under `min_coverage`, with a deadline far past the 60 s that its team waits.

All 52 were open, had every report that was not refused, and became final once the rest were sent. In these two runs
and the six logged at 200 a second, no batch first sent after its job's submit had returned met `unknown_job`, and no accepted job
that we read was missing. The runs of 150 a second left no records, so for them this is still an inference.

## Further up, accepted jobs stalled

At 200 a second, over a thousand jobs were being refused while their reports came. Each flight read the ledger once for
each job that it did not know. Those reads filled the queue that results and submits share, and a batch with one failed
read got 503 as a whole, and came again. Workers' reports for accepted jobs waited behind it.

Now a reducer looks such jobs up in shared rounds, one round at a time. A flight joins only a round that has not begun, since
an earlier read may predate the job. Runs are in the order made:

| Look-ups | Final, of 4,800 | Submits that never succeeded | `stuck` | Reports never answered |
|---|---|---|---|---|
| for each flight | 2,019 | not recorded | not recorded | not recorded |
| for each flight | 2,280 | 1,454 | not recorded | 2,179,431 |
| for each flight | 2,261 | 1,613 | 618 | 842,902 |
| shared | 4,006 | 0 | 0 | 0 |
| shared | 3,987 | 0 | 0 | 0 |
| for each flight | 3,278 | 619 | 0 | 0 |
| shared | 4,064 | 0 | 0 | 0 |

In those three runs with shared rounds, no submit, close or read got 503. The other jobs were accepted too late, but for 4
that became final after their teams had given up. Two later runs at `5b7c41f` had no stuck job and no unanswered report either.
One made 4,110 jobs final. The other, in which the generator also ran late, made 3,490 final and refused 214.

We did not build a cache of absent jobs: it would answer `unknown_job` for one accepted a moment ago.

## What `simulate` says

| Option | Verdict |
|---|---|
| Hold a job's reports until it is accepted, or send refused ones again | The schedule would slow down with the service, and parts on other machines do not know of acceptance |
| Leave late jobs out of the gates | It would hide overload |
| Read each such job again, and say what became of it | Chosen. Gates and latency are as before |

It goes by when a report was due, not when it was sent, and does not see refusals' codes. So `unknown_job` for an accepted job
shows as `stuck`, and only if it cost the job its coverage. The checker of `chaos --faults` looks for every such answer.

## Wrong guesses

- That the first refusals were for processor time. They were for open shards.
- That refusal was the whole story. It was at 160 a second, and hid a collapse at 200.

## Small costs measured on the way

| What | Cost | Choice |
|---|---|---|
| `ShardSet.of_sorted` in place of the native `shard_ranges`, for a result's flags | 39, 58 and 71 µs more, of 0.9 to 1.2 ms to pool 2,000 shards with cold caches | Both stay |
| Listing the ledger's reducers for each job admitted | 3 to 4 µs | Once for each membership |
| The client, from a result's bytes to the decoded job, at 20 jobs a second | 207, 235 and 212 µs at the median, half of it decoding 1 kB of JSON | Left alone. A prepared decoder was no faster when warm |
