# A test restored before the backup had seen every node

**Found** by CI: `test_a_job_that_is_open_on_old_disks_gets_its_later_changes_from_the_series` failed once.

**How it showed.** `restore` exited with 1, and said that the series might lack the partitions of two nodes.

**Cause.** After a power cut, the writer's first round can begin before the other nodes' reducers answer. It then records that it may lack their jobs, which is true: for all that it knows, they are running and it is cut off.
The test restored before the next round.

**Fix.** The test waits for a whole round, as its other case did. It restores from a copy of the series that was taken during the cut as well, which is the case that the race reached only now and then.
