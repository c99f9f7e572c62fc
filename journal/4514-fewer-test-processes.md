# `make test` runs fewer processes

**Found** by running the suite beside other work. At a load of 250 to 400 on 32 cores, clusters were not healthy within 60 s, and five of its first 1,700 tests failed. Their reasons were not all kept.

**Cause.** The tests with real clusters start together, and each needs several cores.

**Change.** There are three test processes for each eight cores, where there were four. No test's limits, timing, workload or seed changed, but each now shares the machine with fewer others.
We did not show that a quiet machine needs this.
