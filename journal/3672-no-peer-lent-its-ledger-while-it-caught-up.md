# No peer lent its ledger while it caught up

Found by CI, once a change to the cluster's start had shifted an older test's timing.

**How it showed.** A node that could not reach the ledger refused a ban, though both others could reach it. Their last heartbeats said that they were still copying reports.

**Cause.** It borrowed the ledger only from a reducer that waited for nothing at all.

**Fix.** With no healthy reducer, it asks any live one.

**Test.** `tests/reducer/test_verdicts.py`, unchanged.
