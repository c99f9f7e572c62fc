# The way back closed while a node still ran the old release

**Script:** `operator-rollback-closes-early`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A fourth node was down or drained while the others were upgraded. It could never start again on 0.4, and no other could go back.

**Cause.** The format rose once every reducer that held or was planned for a partition was new.

**Fix.** Every reducer that ever claimed its name counts, unless it was given up. The map does not know the membership, so the reducer that plans layouts excuses
those that have left the cluster. That also covers nodes which an earlier release removed.

**Test:** `tests/protocol/test_format_rising.py`.
