# Two bad disks stopped a partition

Found on paper by a model, in entry 3170, and listed as K22.

**How it showed.** Two disks each lost the only archived copy of a different job of one partition. The third replica then never voted again, so one of those jobs stayed unavailable.

**Cause.** A donor that could not give one job counted as a lost disk for the whole partition, so two such donors made a lost majority.

**Fix.** Recovery judges each such job by itself, with only the donors that could not give that job counted as lost. Jobs' registers are independent, so `lost.pml`, which has one job, holds as it is.

**Test.** `tests/reducer/test_lost_results.py`.
