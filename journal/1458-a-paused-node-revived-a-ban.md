# A paused node enforced a ban that had been lifted

**Found by** an independent test of the core, run by a model: `record3-paused-node-revives-ban`.

**How it showed.** A node was paused for 1.5 s over a `clear`. When it woke, it voided all of that worker's reports in a resumed job, whose result then named the worker as convicted.

**Cause.** Any replica may ask for a verdict's redo, by the rulings that it knows. Nothing checked the request again.

**Fix.** The replica that decides it has merged a quorum's rulings, so it knows every `clear` that has returned. It leaves out the workers whose verdict is lifted. `convicted_workers` follows from
decided redos, and no longer from the request. A request that is left with nobody still starts a generation, and voids nothing.

**Test:** `test_a_replica_that_missed_a_clear_voids_nothing_for_the_ban` in `tests/reducer/test_verdicts.py`.
