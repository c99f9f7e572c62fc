# A failed `resend` forgot the spool's cluster

**Found by** an independent test of the SDK, run by a model: `sdk-resend-forgets-cluster`.

**How it showed.** After one `resend` that could not deliver, the next sent the spool to any cluster.

**Cause.** The log, which names its cluster, was turned into files that do not.

**Fix.** Those files go in a subfolder whose `*.cluster` files say whom they are for, and are deleted last. One program's reports for two clusters get two subfolders. The list of leftovers reads them too, so it still names their jobs.

**Test:** `tests/client/test_resend_moves.py`.
