# A repeated `add` or `replace` put two nodes on one machine

**Script:** `operator2-repeated-replace-doubles-machine`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A `replace` timed out, and said that it was safe to run again. The repeat added n5 beside n4. When that machine failed, 9 of 20 open jobs got 503.
The same test saw that a `remove` or `replace` which had finished exited 1 when repeated.

**Cause.** `add` always took the next name and the next ports. Nothing recorded what a node had been added for.

**Fix.** The write that adds a node also stores `added/NAME`, with the name of the node that it replaces. Only these commands read it, so it needs no new format.
A command first looks for such a node that fits its options (`node/newcomer.py`), and carries on with it. A host that has some other node is refused, unless a name or
port is given, the cluster is all on that host, or the node there is the one being replaced. A name that the folder has a certificate for, and the ledger lacks,
was removed; any other is mistyped, and fails.

**Cost.** A script that put a second node on one of several machines with only `--host` must give `--name` or `--port`. Hosts are compared by spelling, so a
machine's name and its address count as two.

**Tests:** `tests/node/test_adding.py`, and the end of `test_two_at_once` in `tests/node/test_removing.py`.
