# The small side of a split was ready

Left open by entry 3290, from an independent test of the record, run by a model: `record-split-holds-result-for-a-minute`.

**How it showed.** Two of five nodes that were cut off together passed `/readyz`, so a load balancer sent them clients whose jobs they mostly could not serve.

**Cause.** A reducer counted as cut off only if it had a quorum of none of its partitions.

**Fix.** It is also unready if it lacks a quorum of over half of all partitions. Of two sides, one always stays ready.

**Cost.** Nodes cannot tell a split from the death of the others. If most partitions are down, a balancer sends no client to those that are left, which still answer at their own URLs.

**Test.** `tests/reducer/test_readiness.py`.
