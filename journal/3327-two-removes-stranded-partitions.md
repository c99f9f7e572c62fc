# Two `remove`s at once left partitions on a removed node

Found by an independent test of changes of nodes, run by a model, with `nodes-two-removes-in-zones-strand-partitions`.

**How it showed.** With zones, both commands succeeded, every partition kept a slot on a removed node, and a power cut then stopped all jobs for good.

**Cause.** Each command seated a successor. Five seats meant five replicas, so the planner used a drained node again, and the commands dropped it without another look.

**Fix.** A `remove` that finds a zone with a seat too many first finishes that handover. The planner adds no replicas for which only drained nodes have room, and a node is dropped only while it holds nothing. `cluster ledger` checks the room at each step. A cluster that is already stranded goes back to three replicas by itself if it has fewer than five nodes. `recover --without` and `accept-loss` give up a removed node. That is not automatic, since a recovered ledger may lack a node that was added later.

**Test.** `tests/node/test_removing_in_zones.py`.
