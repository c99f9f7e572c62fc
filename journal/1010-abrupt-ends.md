# Reports were lost where no exit hook ran

**Found by** an independent test of [1001](1001-a-line-for-every-child.md), run by a model. The scripts' names begin with `clients2-`.

| Script | Cause | Fix |
|---|---|---|
| `spawned-pool-then-exec`, caused by 1001 | A pool's last reports were only in its parent, for up to 0.5 s | `Process.terminate` and `kill` are wrapped to wait up to 2 s for them, as 0.6.0's workers did at SIGTERM |
| `fork-without-client-drops`, `executor-without-ancestor` | With no ancestor to tell, only a daemonic worker of `multiprocessing` waited for its answers | Every such child waits. Linux tells of a fork that came before the import |
| `preexec-in-worker-deadlocks`, caused by 1001 | A fork's hook made the event loop, which logs, under a log handler's lock | That line is not logged |
| `thread-takes-blocked-signal`, caused by 1001 | The client's thread blocked no signal | It blocks all but faults. A program that `on_receipt` starts inherits that mask |

**Rejected unbuilt.** An audit hook sees an exec but not `os._exit`, and slows the whole program. A wait before each task's result needs a patch of each pool's private loop.
A line for every plain fork needs the client loaded in the fork's hook, which deadlocked in [1009](1009-finds-in-the-new-lines.md).

**Cost.** A child with no ancestor waits a round trip for each call, 23 ms in 1001's run. That includes a daemon whose parent has ended. A spool or `report_many` avoids it.

**Left open, and mended in [1200](1200-a-child-waits-for-its-answer.md).** If a child dies by itself, and its parent then execs, calls `os._exit` or is killed within 0.5 s, no process is left that has the report. A signal to the whole group does the same, where
0.6.0's spawned workers flushed at SIGTERM: that handler kept a hung worker alive. It takes a spool, or a wait in every call.

**Tests:** `tests/client/test_abrupt_ends.py`. One of them removes the private `Process._config`: the import then works, and children wait.
