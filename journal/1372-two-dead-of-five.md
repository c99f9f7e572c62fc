# With two of five replicas dead, nothing moved, and the advice was wrong or missing

**Found by** an independent test of the operator's tools, run by a model, with no script.

| How it showed | Cause | Fix |
|---|---|---|
| `drain`, `replace` and spares waited for `recover --without` | Each dead slot blocked the other's move | A slot that cannot vote moves if a quorum of the others can. The model already allows that |
| `cluster ledger` timed out and named nobody | Its two waits gave no reason | They name the dead nodes, and the command |
| `replace` advised a `recover` that had been run | It did not look at who was given up | It does |

etcd still takes no new member while it has a dead one, so the last step of such a `replace` needs the operator's word on the other node. The runbook now says so.

**Tests:** `tests/reducer/test_moves_beside_faults.py`, `tests/protocol/test_layout.py`, `tests/node/test_advice_on_dead_nodes.py`.
