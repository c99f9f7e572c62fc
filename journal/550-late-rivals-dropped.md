# Only a shard's first late report was kept

**Script:** `core-late-rival-dropped`. **Found by** an independent test of the core, run by a model.

**How it showed.** Two late reports for one shard were both refused as `closed`. A `from_job` counted the higher attempt, and with `without_workers`
it lost the good worker's.

**Cause.** Reads and merges kept the first row of each shard, and replicas compared a digest of shards alone.

**Fix.** `late.ranked` drops only exact repeats, and orders by attempt and then by the frame's stamp, which is now stored. Digests cover whole rows.
`taken_over` first applies the new job's exclusions and range, and then chooses. Late rivals that differ are flagged as conflicting. Old nodes ignore
the stamps, and old chains are rewritten when they differ.

**Dropped:** the order of arrival in place of stamps. A replica that gets the earlier report by repair has it last.

**Test:** `tests/reducer/test_late_reports.py`; with real processes, `tests/faults/test_late_rivals.py`.
