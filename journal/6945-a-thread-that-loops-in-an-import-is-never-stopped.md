# A thread that loops in an import is never stopped

**Found by** an independent test of the fixes to stopping rollouts (journal 6500 onwards), run by a model (`worker-import-never-stopped`). It is open.

**How it showed.** A grader in a thread loaded its agent's answer with `exec_module`, and that looped. It ran on for all of `cleanup_s`, its `finally` never ran, and the process was replaced. It showed in 2 of 2 runs, and not with `exec`, or on 0.16.

**Promise.** docs/reference/worker.md: a thread is stopped by `KeyboardInterrupt`, except within `logging`, a `finally` block or a `with` line.

**Cause, by reading.** `Interrupter._is_safe` refuses each line that has a frame of `importlib._bootstrap` below it.

**Fix.** [6517](6517-a-loop-in-an-import-was-never-stopped.md) has the fix and its test.
