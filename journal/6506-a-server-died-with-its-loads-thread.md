# A server died with its load's thread

**Found by** an independent test of the runner, run by a model (`runner-server-of-load-dies-with-thread`).

**How it showed.** `load` started a server that set `PR_SET_PDEATHSIG`, and every rollout found it gone.

**Cause.** Each load had a thread and a context of its own, and both ended with it. So its context variables and thread-local settings were lost too.

**Fix.** A load runs on the main thread, and rollouts inherit its context. If rollouts are running in the process, as of another task, it runs beside them on a thread that never ends. Waiting for them instead could take hours, and blocking their loop would time them out. Only its thread-local settings are then lost, which is a known issue. A worker of several tasks always loads so, since a first version's hung load on the main thread held up the other tasks.

A process that holds an affinity now also ends before its successor loads. Otherwise the new load's server could not bind its port, and the old server died later with its process. That process's free slots are idle while it drains.

**Tests.** `test_what_a_load_starts_or_sets_lasts` and `test_a_process_that_holds_a_model_goes_before_its_successor_loads`, in `tests/worker/parts/test_affinities.py`.
