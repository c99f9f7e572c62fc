# `wait()` gave up in a new client

Found by an independent test of the clients, run by a model (`clients-wait-gives-up`). It raised after 0.6 s of a restart.

**Cause.** A client that had reached no node took the outage for a wrong URL, and so did every forked child.

**Fix.** The two look alike, so a wait logs the cause at once and goes on. A child inherits that its parent has reached the cluster.

**Test.** `test_a_new_clients_wait_outlasts_an_outage_and_says_so` in `tests/client/test_outages.py`.
