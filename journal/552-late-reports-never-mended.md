# Damage to late reports was never mended

**Script:** `disks-late-reports-never-mended`. **Found by** an independent test of disks, run by a model.

**How it showed.** A zeroed page was logged, `/healthz` said 200, and after three such disks a `from_job` silently took no late report.

**Cause.** A chain's newest record carried its digest, so a hole further back left the replicas agreeing. A chain that failed to read was dropped, and
the replica then voted "none".

**Fix.** Damage puts the store in doubt, durably, until it has been compared with every other replica. Meanwhile the reducer is unhealthy and gives no
answer about late reports. A start after damage walks every chain. A chain that nobody can mend stays broken, also on a disk that is refilled, and a
`from_job` gets 410. Chains that expiry has cut are not damage.

A job whose newest record was lost on every replica at first passed for whole. So the growing segment's table is now also written beside it, unsynced,
and a lost record keeps its row.

**Cost:** with damage on one node and another down, a `from_job` gets 503.

**Dropped:** counting the whole disk as lost. Old stores carry a mark of damage that nothing ever cleared, so two of them would have stopped an
upgrade.

**Test:** `tests/reducer/test_late_reports.py`.
