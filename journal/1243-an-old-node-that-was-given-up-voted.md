# An old node that was given up during an upgrade voted again

**Scripts:** `ops5-given-up-old-node-votes` and `ops5-shut-out-node-serves`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A node on an old release was cut off, and given up so that the upgrade could end. When its link returned, it closed jobs by its own rules.
From 0.5.1, 4 of 12 final results counted reports that a redo had voided. From 0.7.0, 3 of 12 `from_job`s took a redone worker's report over its rerun.
So did one through a node that was started on 0.7.0 after the upgrade had ended.

**Cause.** The format rose without it. That shuts an old release out of the ledger, but a running process keeps its claim, and gets new maps from its peers.

**Fix.** The map that raises the format negates the id of each older run. Every release takes that for another process's claim, and stops voting. The id still tells whether the
disk is an old copy. A process with no claim would still act for its own clients, so a heartbeat now has its sender's format, and requests from an older one are refused.
The model needed no change, since there a replica may stop and a message may be lost.

**Cost.** That node answers 503 until it is upgraded.

**Tests:** the last in `tests/protocol/test_format_rising.py`, and `tests/reducer/test_old_release_shut_out.py`.
