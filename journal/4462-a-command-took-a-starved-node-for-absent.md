# A command took a starved node for absent

**Found by** runs of the whole suite on a busy machine. `cluster ledger` once refused, since it took a running node for absent, and `test_a_change_of_the_ledger_names_the_dead_node_that_it_waits_for` once failed. That run's message was lost.

**Cause.** A node gets 1.5 s for its report, handshake included, and longer only once it has answered late. That suits a supervisor, which asks again and again.
But a command refuses, advises `recover --without`, or gives up a drained node's disk on its first look.

**Fix.** A command waits up to 5 s for each node's first report. That costs it 3.5 s once if a node is paused or its machine is off.

**Test:** `test_a_command_does_not_take_a_starved_node_for_absent_at_its_first_look`.
