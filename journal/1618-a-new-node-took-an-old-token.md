# A new node took a token that had been changed

**Found by** an independent test of the operator's tools, run by a model: `ops7-replace-revives-rotated-admin`.

**How it showed.** After the admin token was changed on every node, as the manual said, `replace` started a node that took the old one.

**Cause.** New nodes start from the operator's copy of `secrets.json`, which the manual did not name.

**Fix.** `add` and `replace` try each of the folder's tokens on the cluster first, and refuse if one is not taken. If no node answers, they go on. The script now stops at that refusal.

**Test:** `test_no_node_is_added_from_a_folder_whose_token_the_cluster_does_not_take` in `tests/node/test_operations.py`.
