# An interrupted move left four seats in the config

**Found** by an independent test of the operator's tools, run by a model: `ops-interrupted-move-founds-four-members`.

**How it showed.** `cluster ledger` was killed in its middle, and the nodes finished the move. After the loss of every disk, the ledger was founded on four members, two of them in one zone. It did not outlast that zone.

**Cause.** The command saved each step's seats in `cluster.json`, where nothing finishes the move.

**Fix.** Every command saves the seats as they will be.

**Test.** `test_the_config_never_has_the_seats_of_a_move_that_is_under_way` in `tests/node/test_seats.py`.
