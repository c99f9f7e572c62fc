# Spawned workers relied on a SIGTERM handler

**Found by** a model while fixing 700, and by an independent test of that fix, run by a model: [732](732-spawned-worker-unsaved.md) and
[835](835-a-pools-worker-could-not-be-ended.md).

**How it showed.** A worker that was ended during an outage lost its reports, and its parent raised nothing. SIGTERM could not end one that held the GIL. A
program that installs its handler only over the default one installed none.

**Cause.** Only a fork from a process with an open client had a line to its parent. Every other worker flushed in a handler.

**Fix.** The handler is gone. `lineage.py` loads with the package, and puts an object among the settings that `multiprocessing` pickles for each child. Pickling it
passes the lines, as a pipe is passed. That covers spawn, fork servers and joblib's loky. News carries the child's URLs and token, so a parent with no client
opens one. The settings are `Process._config`, which is private, and the same in Python 3.11 and 3.14.

- The handler had reports saved by the time that a pool had ended. So calls on a job now first wait for children's reports, for up to 2 s.
- If no ancestor takes the news, a daemonic worker's `report` waits for its answer, and raises in an outage. Nothing else keeps the rule: the worker can be killed
  once `report` returns, and no other process knows of the report.
- A parent would have raised refusals that a spawned worker had caught, a while after they came. It now drops those that it hears were raised.
- If the parent never closes a client, no caller is left to tell. What is unsaved after its flush at exit is logged, as for any reporter left open.

**Rejected unbuilt.** An address in the environment misses a fork server that is already running. Making every worker wait for answers stalls them all in an outage.

**Cost.** A spawned worker's `report` took 49 us where it took 8: medians of three runs of 2,000, on a busy machine. One that must wait took 23 ms there. A process that
imports `clippool` and starts a child loads the client and its thread, and a spawned child imports `clippool`.

**Tests:** `tests/client/test_lineage.py`.
