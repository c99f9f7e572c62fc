# A kept server died with a stopped rollout

**Found by** an independent test of the runner, run by a model (`runner-kept-server-killed-with-its-rollout`).

**How it showed.** The rollout that had started a grader for all was stopped in `asyncio.to_thread`. Later rollouts could not reach the grader: 0.09 for a true 1.0.

**Cause.** A call that is left behind may hold a `Popen` only to wait for it. So `end_commands` killed every command of a rollout that had left any call.

**Fix.** It kills a held command only if a thread is waiting for its end. The others are looked at again when the calls have ended, or else end with the process.

**Tests.** `test_a_kept_server_outlives_a_rollout_that_is_stopped_in_a_thread` and the next one, in `tests/worker/parts/test_stopping.py`.

**The same harm by another way,** found by reading. If the call never ends, the process is replaced. Its successor started a second server while the first held the port, and the first then died. So a process that keeps a command, from a rollout or from its imports, now goes before its successor starts (`test_a_process_that_keeps_a_server_…`). A server whose rollout never ends at all is not known to be kept.
