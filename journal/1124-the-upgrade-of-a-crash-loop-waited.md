# The upgrade that heals a crash loop stalled, and advised giving up a good node

**Script:** `operator2-crash-loop-upgrade-waits`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The manual said to wait for each upgraded node's `/healthz`. That waited for 0.5.1 peers which kept crashing, and between their lives it advised `recover --without`.

**Cause.** A restarted disk may be an old copy, so it needs both other replicas. The advice was given for any peer that was not live at that instant.

**Fix.** The advice needs 20 s of silence from a peer that this process has heard, and 8 s from one that it has not. A supervisor restarts a reducer after at most 2 s.
The manual has a procedure for this case: upgrade every node without waiting.

**The script cannot pass unchanged.** It wants the first upgraded node to be healthy while its peers crash. Take two histories: its disk is current, or it is an old copy
and a report is only on the peers. It sees the same in both until they have sent their jobs, and their release cannot be changed. `operator2-crash-loop-as-printed`
follows the new procedure, and fails if a node advises giving one up, stays unhealthy, or the job lacks a saved report.

**Cost.** For a node that is gone, the advice comes that much later.

**Test:** `tests/reducer/test_advice.py`.
