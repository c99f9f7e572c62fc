# A stopped thread left a lock held

**Found by** an independent test of the runner, run by a model (`runner-stopped-thread-hangs-others`).

**How it showed.** One job was cancelled, and another job's threads hung in `logging` and got `score_on_timeout`: 0.80 for a true 1.0.

**Cause.** `PyThreadState_SetAsyncExc` raises as soon as the thread's current call returns. If that call was `acquire`, the lock is taken and its `try` has not begun.

**Fix.** `worker/child/interrupts.py` traces the thread, and raises at the first line where no frame is in a `try:` or `with` line, a `finally` block, `__enter__`, `__exit__`, or Python's modules of locks. A thread that never reaches one has its process replaced after `cleanup_s`, as before.

Other designs:

- Never interrupting, and replacing the process, was the review's proposal. Then `finally` blocks would not run, a cancelled job would spend on for as long as its neighbours ran, and each time-out would cost a load.
- Looking at the thread's frame on each tick, and raising if it is safe, seldom finds a thread that mostly waits for a semaphore.
- A first version took any line that was compiled twice for a `finally`. That includes the test of a `while`, so such loops were never stopped. On 3.11, `while True: pass` has no line event, and a `pass` in a `with` block has no handler.

Loops of 16 threads on a logger, a lock, a semaphore, a queue and an event were each stopped with nothing left held, on Python 3.11, 3.12 and 3.13. A loop that is written on its `with` line is not stopped.

**Test.** `tests/worker/parts/test_stopping.py::test_a_thread_that_is_stopped_cleans_up_and_leaves_no_lock_held`.
