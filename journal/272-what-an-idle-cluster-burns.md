# What an idle cluster burns

## The problem

A new batching mechanism left `staggered` at 71 CPU seconds a million, where the old had 70. The cost hardly followed the
load. So we measured a cluster with no load at all: **0.54 cores with three reducers, and 1.25 with twelve.** Over the 20 s of
`staggered`, that is 27 and 62 CPU seconds a million. Nobody had measured it, and journal/181 blames messages and jobs.

On these virtual machines a process that wakes from sleep spends 150 to 300 us, with its cold caches. We had planned with 10 to 20.
So under a light load, cost is the count of wake-ups.

## What changed

Cores for each process, from four seconds on a busy machine. The first three changes were measured together.

| Process | Before | After | Change |
|---|---|---|---|
| Ledger member, with 3 reducers | 0.09 | 0.06, and then 0.037 | Heartbeats every 100 ms, not 30; then `GOMAXPROCS=1` |
| Reducer | 0.06 to 0.068 | 0.045 | Three polls of the ledger a second became one. Periodic work drifts to shared times |
| Supervisor | 0.03 | 0.024 | It lists the members only when the ledger's index has moved |

journal/22 chose an election time-out of 300 ms when no job could close without the ledger. Jobs no longer wait for it, so it
is now 500. A reducer sees a change of membership up to 0.9 s later than before, and a revoked token up to 0.15 s later.

## What is left

- A reducer's tick and heartbeats, 33 times a second: about 0.03 cores each. Fewer would slow the notice of a failure.
- gRPC's pool of 16 threads wakes about 60 times for a call. `GRPC_EXPERIMENTS` halved that, but its names change between releases.
- A watch in place of polls would end the calls. It would need its own proof against a member with a rotten database.
