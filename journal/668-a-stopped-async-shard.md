# One stopped `async` attempt broke its slot for good

**Found by** an independent test of workers, run by a model: `workers-async-loop-replaced`.

**How it showed.** Every later shard failed with "bound to a different event loop".

**Cause.** The slot made a new loop, and kept the module with its shared objects.

**Fix.** It keeps the loop, and cancels the shard's task. If the loop's tasks then differ from those before the shard, the process is replaced, at the
cost of an import.

**Test:** `tests/worker/test_shard_functions.py`.
