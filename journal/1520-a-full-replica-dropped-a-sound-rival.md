# A replica with no room for beaten reports dropped a sound one

**Found by** a model's reading of [1345](1345-a-missed-redo-lost-the-sound-rival.md), which left it open.

**How it showed.** In a job with over 1,024 beaten reports, a replica that had missed a redo dropped a saved report behind two of the redone workers'. One of those then counted.

**Cause.** It chose what to drop by its own ranks, which may be out of date, and by winners that it alone may have.

**Fix** (`protocol/beaten.py`, `reducer/thinning.py`). It first reads the slice from a quorum, with the read that status calls use. It drops a report only if each of those replicas is unsealed, is at its own step, and holds one that is no worse.
A later redo either voids the shard or leaves its winner on a quorum. For that, a winner that a promise lacks now always goes with a worker's redo, since a rival with the same scores leaves no mark.
The drop is logged (`Thinned`), or a replay would gather a whole flood. The rule goes by the job's format, so a job from an earlier release replays as it ran, and keeps the old limit.

**Cost.** A read of one slice whenever half its room has filled again. With 16 MiB too many, a replica takes no reports for that job until it can drop some.

**Measured.** On three real nodes, 600 workers each reported all 5,000 shards of a job, while one node was paused and another killed. No batch was refused, and no reducer was over 170 MB at the end.

**What failed.** The first version thinned a sealed replica too. `proofs/rivals.pml` showed that it could drop the winner that a redo had just brought it (`SEALED_THINS`).

**Not modelled.** A redo tells the promised replicas' winners apart by worker. If two of them hold different reports of one worker, the better does not go with it.

**Tests.** The last four in `tests/protocol/test_beaten.py`, and `tests/reducer/test_thinning.py`.
