# An `add` overlooked a drained node

**Found by** an independent test of the operator's tools, run by a model, as a lead. Repeated on a real cluster.

**How it showed.** `cluster add --host H`, repeated while H's node was drained, added a second node there. After `drain --undo`, the two would fail together.

**Cause.** Both checks of [1121](1121-a-repeated-replace-doubled-a-machine.md) skipped drained nodes, as if they had left.

**Fix.** The repeat finds its node, and says that it is drained. Any other `add` or `replace` onto that machine needs `--name` or `--port`, unless it replaces a node there.

**Tests:** `test_a_drained_node_still_counts_as_its_machines` and the next, in `tests/node/test_adding.py`.
