# One linger

## The problem

Batching lived in five places: rounds, lulls and stretches, a sleep on the event loop, a replica's timer, and the SDK's gap.
The sleep delayed every hop, so a submit took 24 ms under `staggered`, and twelve reducers sent 132 frames a round.

## The limit

On these virtual machines, with a message's receiver asleep:

| Step | System calls | Limit | Ours |
|---|---|---|---|
| A client's message | a read and a write, which on loopback also delivers it | 22 us, the floor's whole cost on the same cores | about 35 us |
| A round, for each reducer | 4 wake-ups and one of the log's thread, 2 writes, 1 sync | about 0.1 ms with warm caches | about 1.2 ms |
| A row, in each replica | none | 44 ns with rows in order | 78 ns |
| No load at all | | 0 | under 0.39 cores, or 0.87 with 12 reducers (journal/272) |

Ours are estimates from profiles. `staggered` sends about two reports a message, so messages alone are half of the target of 33.

## What we built

- A batch goes when requests pause for 1 ms, or after 4. Its frames are paid from a budget. Once that is spent, batches go in
  rounds of 25 ms, until a round is empty. A round is skipped while the last batch is in flight.
- Reporters' sockets have an epoll of their own, read when a batch is due. Nothing else waits.
- A round goes through one relay that all share: 22 frames for 12 reducers. Thick batches, and all when it lags, go straight.
- The SDK gathers for up to 12 ms after a slow receipt, and never while a flush waits.
- Connections that only post small batches of JSON skip the general HTTP server.

## Figures

Three nodes on 12 cores with a real disk, the load on 4 others, and a second cluster beside it. **One run each**, on two
machines, where a pair of figures means both. `staggered` is with `--close expect`. "New" is as the node still advised the SDK's
gathering, and on the first machine with rounds of 20 ms for 3 reducers and 30 for 12.

| Load | CPU s a million, 0.4.0 | New | Target | Receipts p50, ms | Result p99, ms |
|---|---|---|---|---|---|
| `staggered --reducers 1` | 64 | 52, 51 | 33 | 32 to 26 | 82 to 65 |
| `staggered` | 132, 135 | 84, 93 | 43 | 36 to 35, 36 to 30 | 83 to 72, 94 to 60 |
| The same over JSON, `--reducers 1` | 92 | 58 | | 83 to 29 | 190 to 80 |
| Steady, `--reducers 1` | 39 | 24.5 | 24 | 17 to 20 | 76 to 49 |
| Steady | 76, 79 | 47, 56 | 39 | 15 to 19, 16 to 17 | 45 to 44, 51 to 40 |
| `burst`, with faster pooling | 6.7, 6.7 | 4.1, 4.4 | 2.1 | 100 to 110, 100 to 91 | 292 to 170, 265 to 181 |

Each part alone, by `experiments/batching.py`, on `staggered`:

| Change | CPU s a million | Receipts p50, ms |
|---|---|---|
| No relay, 12 reducers | 93 to 133 | the same |
| No relay, 3 reducers | no clear change: 47 | |
| No poller, 12 reducers | 93 to 104 | the same |
| No poller, 3 reducers, beside a disturbing benchmark | 51 to 59 | 36 to 40 |
| The sleeping loop in its place, as disturbed | 51 to 46 | 36 to 55 |
| Rounds of 20, 30 and 40 ms, 12 reducers | 92, 84, 72 | 24, 35, 42 |
| Rounds of 20 and 30 ms, 3 reducers | 52, 40 | 26, 35 |
| Two reducers a node, not four | 84 to 55 | the same |

The SDK's own gathering, which replaced the advice, took `--reducers 1` from 54 to 47 CPU s a million and receipts from 36 to
29 ms at p50, though p99 rose from 63 to 72 (8 reserved cores, data in memory, one run each).

The sleeping loop is a little cheaper, and lost on latency. We kept a reducer for each core, since capacity needs them all.

`tenfold` at 500 jobs a second held for 45 s, with p99 0.53 s and 11.4 CPU s a million. At 580, on a host that was short of
processors, it failed: 22% were refused and the rest took 5 s at p50. Neither is a capacity, which needs 300 s. In profiles at such
rates, the report's path is about a third of a reducer: 9% the copy, 6 to 15% clients' messages, the rest frames.

## What failed

- **Rounds of 10 ms, with a fixed 30 ms between an SDK's batches.** Receipts fell from 42 to 28 ms, but 12 reducers took 150 to 170
  CPU s a million. We had counted system calls, and it is wake-ups that cost.
- **A node's advice in each receipt** of how long to gather. It worked, but the SDK can tell as much from the receipt's delay, with
  no change to the stream.
- **Starting TLS in a task,** to reach the socket below it. A busy node read the client's hello first and lost it, so failover over
  TLS stalled for seconds. The test had only an idle node. A run with a node cut off found it.

## What is left

Half of 0.3.0's cost needs fewer reducers awake under a light load, or slower heartbeats. A burst's receipts have not moved.
