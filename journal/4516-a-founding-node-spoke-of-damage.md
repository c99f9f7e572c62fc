# A test read the word "damaged" in a line from its cluster's founding

**Found** by a run of the whole suite: `test_a_secret_leaves_every_disk_and_backup_and_nothing_brings_it_back` failed once.

**How it showed.** The test asserts that no node takes an erasure for damage. For 0.13 s of the founding, one node had given "the ledger's log is lost or damaged" as its reason to wait.

**Cause.** By our reading, it had heard from the first member that the ledger was founded, before any member had a log. It then started as it should.

**Fix.** The test reads all that the nodes log from the time that they are healthy, which is before its first job. The reason is unchanged: a node gets the same reports from a new cluster whose logs have all been lost.
