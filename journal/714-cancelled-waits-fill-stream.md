# Cancelled waits starved a client

Found by an independent test of the clients, run by a model (`clients-cancelled-waits-fill-stream`). Its submits and reports got 429 from an
idle cluster.

**Cause.** A node holds a cancelled wait for up to 60 s, and allows a connection 10,000 calls.

**Fix.** With 1,000 such waits outstanding, a client asks for holds only as long as each caller has waited so far. A message that cancels
was rejected: older nodes close the connection on an unknown one.

**Test.** `test_a_client_that_cancels_many_waits_leaves_them_on_the_node_briefly` in `tests/client/test_outages.py`.
