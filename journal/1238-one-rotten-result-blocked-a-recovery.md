# One result that no replica could read kept an empty disk out for good

**Script:** `ops3-one-rotten-result-blocks-recovery`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One job's result had rotted on the disks that were left. A node with an empty disk never recovered those partitions, and no command helped.

**Cause.** A donor counts only if all its jobs were copied, since a replica that lacks one would say that it never existed.

**Fix.** Once a donor has asked every holder in vain, it gives the job's key and times. The asker stores a record that fails its checksum, which every release takes for damage.
So that job alone gets 503, a backup counts it as damaged, and a restore mends it.

**Limit.** A replica that still has that job open waits as before, until a restore. See [1344](1344-an-open-copy-of-a-lost-result.md).

**Test:** `tests/reducer/test_lost_results.py`.
