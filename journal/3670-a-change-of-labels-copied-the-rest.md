# A change of labels copied the rest

Found by an independent test of the runbook, run by a model: `runbook-relabel-keeps-submitted-labels`.

**How it showed.** A deleted job's submitted labels stayed in etcd's files if any other label had ever been changed.

**Cause.** The ledger stored all of the job's labels, unless they were large.

**Fix.** It stores only the changes, at any size. A search by labels reads the jobs whose specs have them all, and those that were given any one of them since.

**Test.** `tests/housekeeping/test_calls.py`.
