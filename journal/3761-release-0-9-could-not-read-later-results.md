# The SDK of 0.9 could not read a later job with a rerun

No script. Left open by journal 3532.

**Cause.** It cannot decode the doubts `redrawn` and `workers_doubted`.

**Fix.** Its calls have fewer fields than any later release's. A node answers those with the nearest causes that 0.9 knows. The stored result keeps its bytes.

**Limit.** Over plain HTTP its request is the same as any other client's.

**Test.** `tests/migration/test_older_sdk.py`.
