# A cut-off node's 401 for a new token ended the call

**Script:** `clients-new-token-no-failover`. **Found by** an independent test of the clients, run by a model.

**How it showed.** A third of new clients raised `Unauthorized` while two nodes served.

**Cause and fix:** see [807](807-revoked-token-on-a-cut-node.md). **Test:** `test_nodes_that_are_cut_off_stop_trusting_their_list` in `tests/reducer/test_following.py`.
