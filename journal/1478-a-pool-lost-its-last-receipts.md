# A pool's last receipts were given in no process

**Found by** an independent test of the clients and connectors, run by a model: `sdk5-pool-loses-last-receipts`.

**How it showed.** With an `on_receipt` of 5 ms, 33 of 160 were lost. The reports were saved.

**Cause.** A child told its parent of a saved report before it ran the callback, and the pool ended it in between.

**Fix.** It tells afterwards. So a callback that was cut short runs again in the parent.

**Test:** `test_the_parent_gets_the_receipt_that_a_child_was_ended_in` in `tests/client/test_pools.py`.
