# A thread that loops in an import is never stopped

**Found by** an independent test of the fixes to stopping rollouts (journal 6500 onwards), run by a model (`worker-import-never-stopped`). It is open.

**How it showed.** A grader in a thread loaded its agent's answer with `exec_module`, and that looped. It ran on for all of `cleanup_s`, its `finally` never ran, and the process was replaced. It showed in 2 of 2 runs, and not with `exec`, or on 0.16.

**Promise.** docs/reference/worker.md: a thread is stopped by `KeyboardInterrupt`, except within `logging`, a `finally` block or a `with` line.

**Cause, by reading.** `Interrupter._is_safe` refuses each line that has a frame of `importlib._bootstrap` below it.

**Test.** `test_a_thread_that_loops_in_an_import_is_stopped` in `tests/known_issues/test_reworked_workers.py`.
