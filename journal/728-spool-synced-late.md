# A spool was synced only on `close`

Found by a model's review of the known limits. A power loss could cost a whole outage's reports. `Undelivered.unsent` also stopped at
100,000.

**Cause.** Nothing else synced it, and the list was built at once.

**Fix.** A thread syncs it each second while it has unsaved reports. `unsent` is whole, and is unpacked when it is read. A sync in every
`report` was rejected unbuilt, since an `AsyncReporter` would stall its event loop. So the last second's reports, which nothing has
confirmed, could still be lost to a power cut, until [1002](1002-a-spool-syncs-each-call.md).

**Test.** Those of 1002, and
`test_every_unsent_report_is_listed` in `tests/client/test_every_report_ends.py`.
