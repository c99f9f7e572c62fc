# An attempt's number repeated after a redo and a node's kill

**Found** once by an independent test of nodes and workers under faults, run by a model. It left no script, so this is a cause that we found for that symptom.

**Cause.** A redone shard's numbers start from 1,000 times the generation, and that was worked out when the host opened the shard. A worker's old news can open it before a new host has read the job's redos. The shard then went on from that news's number.

**Fix.** The first read of the job raises the numbers of the shards that are already open.

**Test.** `tests/scheduler/test_redone_losses.py`.
