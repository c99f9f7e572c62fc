# A spooled failure forgot its generation

No script. A lead from an independent test of the SDK, run by a model.

A rerun of a redone shard failed in an outage. The spool later sent that failure with generation 0, so it was void, and `wanted` waited for the shard.

**Cause.** A failure learns its generation from a node, and this one had reached none.

**Fix.** Both spools keep the time of a failure. Its dry run names that time, and learns the generation that the job had then. A failure from a living reporter still takes the generation at its arrival, so it depends on no clock.

**Rejected.** Taking the present generation: a failure from before a redo would end the wait for the rerun.

**Test.** `test_a_spooled_failure_stands_only_if_it_came_after_its_shards_redo`.
