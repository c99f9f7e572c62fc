# `wanted(count=N)` ran one batch at a time, and gave a redo in one

**Found by** an independent test of the core, run by a model.

| Script, after `core7-wanted-` | How it showed | Cause | Fix |
|---|---|---|---|
| `one-batch-at-a-time` | Past a slow shard, each batch came only when the last had reported | A straggler counted as lost only while no other shard was running | The few of a look that the caller has passed count as lost in any case (`server/reading.py`) |
| `ignores-count-after-redo` | `count=10` gave 500 shards | An answer lists all of a redo | The SDK splits it (`client/aio.py`) |

Over HTTP a redo is still one answer, and the manual says so: `start` and `generation` cannot say how much of it the caller has had.

**Test:** `tests/stopping/test_wanted.py`.
