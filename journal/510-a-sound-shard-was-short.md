# A sound shard was listed as `short`

Script: `core-stale-short`. Found by an independent test of the core, run by a model.

**How it showed.** After a cut, `progress` went by a losing report for as long as the job was open.

**Cause.** Replicas compared only which shards they had. For `progress` each sent only its short rows, so a whole rival was never seen.

**Fix.** Fingerprints cover the reports' contents and are renewed by a note. A pull that brought no new shard is repeated with hints, which find the blocks
that differ. Hints with every pull were tried first, and read a large table once for each slice. `progress` reads all reports when replicas disagree on a short one.

**Test.** `tests/reducer/test_generations.py`.
