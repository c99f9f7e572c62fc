# Open: a page that every replica loses takes dozens of small jobs' reports

**Found by** the review of changed tests in [1190](1190-changed-tests-of-0-7.md), run by a model.

**No repair can bring them back.** The fault zeroes the same records in all three copies. Take two histories whose reports differ only in those records. Afterwards their disks differ only
in each job's result and digest, which do not determine its reports. So the cluster can only say that they are lost. It does: 410, a backup names them, and an earlier backup restores them.

**How many is a matter of size.** The test's jobs take about 330 bytes each, so a page holds 49. To meet its limit of 30, each would have to be padded to about 550 bytes.

**What would work is a fourth copy,** such as a parity page for each segment. That is possible, and was not attempted. It would be needed in all three stores, since a page of results loses whole jobs, and
it would survive one page a segment and no more. It costs a second write with each append, for a fault that takes three bad disks where one is promised.

**Test:** a strict xfail in `tests/known_issues/test_older_checks.py`.
