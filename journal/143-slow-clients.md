# A budget for slow clients

## The problem

In 0.3.0, 200 streams stalled in mid-frame took a reducer to 1.8 GB, and 25 clients that never read `/reports` to 3.8 GB. Six
readers of a huge job held a small one for 39 s, since all large calls shared four turns.

## Options

- **Reserve a frame's size when it starts, and make others wait.** Stalled clients then hold the budget until they time out,
  and honest ones queue behind them. HTTP bodies had a form of this: the stalled made everyone else get 429.
- **Time-outs alone** bound nothing: 200 clients fill memory in a second.
- **Count what is held, and end the connection that has been stalled longest.** Every call is safe to repeat, so that costs
  a client only time. We chose this.

## What we had to learn

- TLS takes a write of any size and hands it on, so its buffer reads as empty. Answers are written in slices.
- With one budget for both, and by the length of the stall alone, a flood of half-sent frames pushed out 3 to 8 honest readers a
  minute. Weighing the stall by its bytes did not cure that. Separate budgets for requests and answers did.
- A budget is not enough for `/reports`. A million reports are 100 MB of JSON, which was copied three times for each reader. It is
  now made in parts of under a millisecond, on the event loop, compressed as it goes, and shared. A thread contends for the GIL.
- Most of the cost of a large copy is page faults: 57 ms for 64 MB, and 8 ms with glibc's huge pages.
- The first run over HTTP grew by 1,388 MiB with the budget in force. Each ended request's parts were kept by its error's
  traceback, and the collector runs rarely. Clearing them made it 225 to 323 MiB.

## Measured

How much one reducer grew in `tests/promises/test_slow_clients.py`, in MiB; stream and HTTP, one run each.

| | 200 requests that stop at 7 MiB | 25 readers of 300,000 reports that never read |
|---|---|---|
| One budget of 256 MiB | 227, 302 | 468, 493 |
| Two of 64 MiB, and all of the above | 34, 93 | 37, 29 |

`clippool simulate crowded --reducers 1`, on 8 cores of a machine whose load was 30 to 80 on 32. The times mostly show that load.

| | Runs | Largest reducer, MB | Small jobs' p50, ms | p99, s |
|---|---|---|---|---|
| One budget | 1 | 1,626 | 108 | 0.93 |
| Answers in parts, shared | 3 | 1,096 to 1,119 | 43 to 51 | 0.53 to 2.5 |
| And huge pages | 2 | 1,064, 1,177 | 39, 41 | 1.0, 1.1 |
| And one malloc arena | 2 | 940, 976 | 35, 40 | 0.64, 0.94 |
| And two budgets | 2 | 865, 893 | 66, 67 | 0.71, 0.79 |

In three of these runs at least one small job did not finish in time; we did not find out why. The targets were 500 MB beside the
tables, and 0.1 s. A profile shows the rest of the delay in steps that handle a whole million-shard table at once: copying and
hashing it to close the job, and writing it to the log again.
