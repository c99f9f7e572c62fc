# One stuck report kept every later segment

Found by a model's review of the known limits. A spool grew without bound, in bytes and in open files.

**Cause.** Segments were deleted only in order.

**Fix.** Once four segments' worth is settled, the unsettled reports are copied to a new segment, which is synced before the others go.

**Test.** `test_a_stuck_report_keeps_only_itself_on_disk` in `tests/client/test_spool.py`.
