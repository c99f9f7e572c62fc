# `pending` missed reports that were taken over

**Found by** an independent test of the clients, run by a model, as a lead.

**Cause.** Each arrival carried the outbox's total as its caller saw it. Reports from a child or an old spool that joined before it was gathered were left out, also
from the limit on memory.

**Fix.** Those are counted apart. **Test:** `test_pending_counts_what_is_taken_over_while_reports_arrive` in `tests/client/test_lineage.py`.
