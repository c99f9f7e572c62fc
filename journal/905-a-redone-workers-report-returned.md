# A redone worker's report came back

**Script:** `record2-redone-worker-returns`. **Found by** an independent test of recorded requests under faults, run by a model.

**How it showed.** A worker's first try stayed on a replica that was cut off. Its repeat was saved, and lost to a rival. The worker was redone, which voided nothing. After the
heal, the first try won by its earlier stamp.

**Cause.** A redo voids the shards for which the worker's report counts at that time.

**Fix.** From format 5, a redo that names workers keeps the job's last stamp. Their reports up to that stamp lose every tie (`protocol/rivals.py`), in tables and in reads.

[1165](1165-a-hung-up-batch-beat-the-reruns.md) then put the generation in the place of that stamp.

**Dropped:** refusing all of the worker's reports of earlier generations, since it may still be running other shards; and dropping them at the redo, since a replica that is
behind may hold one that was saved afterwards.

**Test.** `tests/reducer/test_redone_workers.py`.
