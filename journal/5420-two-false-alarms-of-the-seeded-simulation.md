# Two false alarms of the seeded simulation

Two schedules of `--kind reports` broke a promise on commit 04f2929b. Both causes were in the simulation. With the corrections, both seeds pass on that commit.

**"Lost job", seed 113.** A job was decided by two replicas. A fault then removed the last block of an earlier segment of one's log, which held its vote. The fake log took the end of any segment for a torn write, so it read as whole. Its end had not moved, so the witness vouched for it, and the replica copied only from the one that lacked the job.

`FileLog` ends each segment with a block of its own, and counts as damaged if an earlier segment lacks it. The fake now excuses only the log's last block. A test in `tests/storage/test_log.py` blanks real earlier segments from each sector on, in both formats, and each loss is noticed. Resting upkeep had no part in it.

**"Wrong report", seed 3.** A `from_job` inherited a report that came after its worker's redo. Since entry 5300, its source says `is_outdated`, so that it still comes last. The oracle did not know the mark, and took the report for one that nobody had sent.

Ignoring the mark would have let a wrong one through. The oracle now works out from the teams' redos which inherited reports must have it, and ranks those last. The planted bug `inherits_an_outdated_report_unmarked` shows that a missing mark is found.

**Checked.** All 133 tests of `tests/seeded` pass, and so do seeds 70000 to 70599 of `--kind reports`. `trusts_any_disk_until_a_reboot` is now first found at seed 58, which passes without the bug.
