# A 429 outlasts a second fault

**Found by** an independent check under overload, run by a model. [516](516-a-job-existed-after-429.md) lists what its fix left.

**Cause.** A proposer voted for a new job before it asked the others. Cut off, it then held a value that might have been chosen, so it had to finish it if one other replica was
down, and a recovery spread it. Fences were lost in a restart, and compared two nodes' wall clocks.

**Fix.**
- The proposer votes last, once another replica has. Until then its proposal is only in memory, and it gives that up when a fence keeps it from a quorum.
- So whatever has a vote is known to two replicas, and all replicas but one confirm a 429. A value with a vote is finished at once, past any fence.
- A proposer forgets in a restart. So the replica that is left out must have said since, in a heartbeat, that it holds no undecided job from before (`settled_version`).
- A recovery fences every older submit.
- Stamps are on a clock that heartbeats keep in step, and that runs with the monotonic one (`protocol/shared_clock.py`). A submit is stamped while its caller waits, and again if it meets a fence.
- A node's own limits give a submit 503, since they fence nothing.

**Dropped:** a durable "nothing" at a higher ballot. It takes two synced phases for each batch, and a record of every id that is refused while a replica is away, with no bound.
The model also refuted a first version in which that heartbeat could come between two confirmations.

**Cost.** A refusal is still one round trip, with no sync. With a replica down, a submit waits for two syncs in turn. A submit that would be refused gets 503 if two of five replicas
are away, or if one is away and another has restarted since.

**Test.** `tests/reducer/test_refused_ids.py`, the model's `refusal_leaves_no_job`, and stricter rules in the seeded simulation and the checker.
