# A token's worker was not stored

**Found by** a run of the whole suite: in `test_a_banned_worker_does_not_return_under_another_name_until_it_is_cleared`, the banned worker came back under another name. No release has this bug.

**Cause.** On a cluster with any verdict, a token's first call waits for a task that reads the ledger, and then asks for that task again, to store the token's worker.
The task had ended, but `Tasks.once` counts it as running until the loop's next turn, so nothing was stored. Another node then took the second name for the token's first.
`wait_for` had hidden this by taking one more turn, until [4511](4511-a-node-missed-its-sigterm.md) replaced it. The test failed only after another test's ban, and if the two names called different nodes.

**Fix.** The call asks for the task in the next turn. `Tasks.once` itself is unchanged, since a change there could move every seeded schedule. Its other callers were not checked for that gap of one turn.

**Test:** `test_a_tokens_worker_is_stored_though_its_first_call_waited_for_the_ledger`.
