# Four regressions from the fixes to the SDK

**Found by** an independent test of those fixes, run by a model. None was released. The scripts' names begin with `last4-`.

| How it showed | Cause | Fix |
|---|---|---|
| `on-receipt-blocks-signals`: a pool that a callback's thread started could not be ended | The client's thread blocks signals, and what it starts inherits that | A callback runs with the program's own signals |
| `daemon-deadlocks-with-on-receipt` and `daemon-reports-before-submit` | A daemon was taken for a child that nobody answers for, so each report waited | A plain fork whose parent has ended does not wait. If it then calls `os._exit` with no flush, it loses reports as any program does |
| A `terminate` in `__del__` stood still for seconds at exit | It asked the client's thread, which runs no more by then | It does not ask |
| `timeouts-starve-upload`: 26,000 of 30,000 reports were unsaved after 45 s on 1 Mbit/s | Each call that timed out behind the batch closed its connection ([1168](1168-the-sdk-left-its-tries-open.md)) | A live connection that has earlier reports unanswered is kept |

The last fix leaves such a call to be read after its caller gave up. [1203](1203-a-change-behind-an-upload.md) mends that.

**Tests.** Three in `tests/client/test_abrupt_ends.py`, from `test_what_a_callback_starts_takes_signals` on, and `test_a_change_that_only_waits_behind_reports_keeps_its_connection` in `test_failover.py`.
