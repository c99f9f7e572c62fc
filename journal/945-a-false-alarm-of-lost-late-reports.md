# One lost `archive/late/` was logged as a loss on every replica

**Found by** an independent test of late reports, run by a model (`storage3-false-alarm-of-lost-late`). It came with [930](930-late-reports-lost-whole.md), and was in no release.

**Cause.** The list of dropped partitions went with the folder, while the witness still had their rows. They came back as broken chains that nobody would mend.

**Fix.** A damaged store of late reports drops again, as it opens, each partition that the results have dropped and do not hold.

**Test:** `tests/reducer/test_late_gaps.py`.
