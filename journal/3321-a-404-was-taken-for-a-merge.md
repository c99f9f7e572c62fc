# A restore took a 404 for a merge

Found by an independent test of what the code assumes of outside systems, run by a model, with `contract-restore-skips-404-object`.

**How it showed.** One passing 404 restored 0 of 20 jobs, with exit status 0.

**Cause.** `Series.each` took any missing object for one that a writer had merged, and nothing said what a series should hold.

**Fix.** Each round lists the series' objects, and a writer takes an object off that list before it deletes it. A reader asks for everything that the store or that list has, tries again for about 7 s, and then names what is lost. It also checks that every job in any list of marks came, which covers the parts of older series. A count of jobs would not do: newer jobs would hide a lost part, and so would a part with only late reports.

**What failed.** Taking an empty `ledger/` for a loss. A cluster with no token, ban or amendment writes nothing there.

**Test.** `tests/backup/test_absent_objects.py`.
