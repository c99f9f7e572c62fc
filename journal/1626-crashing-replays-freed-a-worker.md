# A broken worker was freed because its replays crashed

**Found by** an independent test of the fixes to probation, run by a model: `core9-crashing-replays-free-broken`.

**How it showed.** A worker that crashed on half of a suite's shards, and scored the rest zero, was freed in its first round.

**Cause.** Three failed replays in a row meant that the job could no longer be run, though the sound workers ran it.

**Fix.** If the controls have scored and none has failed, a round that ends with too little to judge by is lost.

**Test:** `test_replays_that_only_the_broken_worker_fails_do_not_free_it` in `tests/scheduler/test_probation.py`.
