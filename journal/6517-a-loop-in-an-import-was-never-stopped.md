# A loop in an import was never stopped

**Found by** an independent test of the worker's changes, run by a model (`worker-import-never-stopped`).

**How it showed.** A grader's thread imported an answer that looped. Its `finally` never ran, and its process was replaced.

**Cause.** [6502](6502-a-stopped-thread-left-a-lock-held.md) took any frame of `importlib` on the stack for an unsafe place.

**Fix.** Only `importlib`'s own lines and the import of an installed library are unsafe.

**Test.** The case `imports` of `test_a_thread_that_is_stopped_…` in `tests/worker/parts/test_stopping.py`.
