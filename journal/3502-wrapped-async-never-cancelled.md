# A decorated `async` rollout was never cancelled

**Found** by an independent test of a team's use of workers, run by a model: `team-wrapped-async-never-cancelled`. Its `finally` blocks never ran, and its process was killed after `cleanup_s`.

**Cause.** A stop set an exception for a thread that was blocked on the coroutine's future.

**Fix.** While that thread waits, a stop cancels the coroutine, and the thread waits for it to end.

**Test.** `tests/worker/test_outside_rollouts.py`.
