# `sys.exit` in a callback ended the client's thread

**Found by** an independent test of the SDK, run by a model, as a lead.

**How it showed.** Nothing was sent after it.

**Cause.** asyncio lets `SystemExit` end its loop.

**Fix.** On that thread it is logged as any other error of a callback is.

**Test:** `tests/client/test_all_accounted.py`.
