# An expired token dropped failures

**Found by** an independent test of the SDK, run by a model: `sdk-expired-token-drops-failures`.

**How it showed.** A sandbox outlasted its token, and `resend` with a new one sent its reports but not its failures.

**Cause.** A 401 settled a failure in the default spool.

**Fix.** It [stays unsent](3386-flush-hid-failures.md), as a report does.

**Test:** `tests/client/test_all_accounted.py`.
