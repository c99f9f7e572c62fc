# The node that wrote the backup could miss a SIGTERM

**Found** by an independent test of the operator's tools, run by a model: `ops-sigterm-leaves-node-hanging`.

**How it showed.** Its reducers stopped, but the supervisor stayed and held the folder, so the node could not be started again.

**Cause.** In Python 3.11, `asyncio.wait_for` drops a cancellation that comes just as its awaitable ends. The keeper read its writer's lines that way, and the supervisor cancels each task once.

**Fix.** Nodes, reducers and workers use `asyncio.timeout` or `asyncio.wait`, at all nine places.

**Test.** `test_a_keeper_that_is_stopped_just_as_its_writer_speaks_stops`, in `tests/backup/test_writers.py`.
