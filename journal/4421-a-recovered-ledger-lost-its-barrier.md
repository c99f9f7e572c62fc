# A recovered ledger lost its barrier

A model that read the fix of [4108](4108-programs-that-an-upgrade-left-behind.md) suspected this. It was reproduced in the seeded simulation, and not on a real cluster.

**How it showed.** The ledger went back to before the words that stop an earlier release's command, and reducers that kept running never wrote them again.

**Cause.** Each reducer remembered having written them.

**Fix.** It reads that key every second anyway, and now forgets when the words are gone.

**Test.** `tests/migration/test_left_behind.py`.
