# Release 0.9 could not read a result with a rerun

**Found** by an independent test of upgrades, run by a model: `nodes-rerun-results-unreadable-by-0-9`. It also failed the test of a rolling upgrade by chance.

**Cause.** The result had a doubt whose cause 0.9 cannot decode.

**Fix.** A job of a format before 8 gets the nearest cause that 0.9 knows, and `verify` does the same. The SDK of 0.9 still cannot read a later job with such a doubt.

**Test.** `tests/migration/test_rolling.py`.
