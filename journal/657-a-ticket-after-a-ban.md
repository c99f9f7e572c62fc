# A banned worker's report counted if it was posted with its ticket

**Found by** an independent test of workers, run by a model: `workers-ticket-after-ban`.

**How it showed.** A worker posted four zeros to `/v1/reports` after its ban, and the result was 0.6 for a true 1.

**Cause.** Tickets are checked without a scheduler, which never saw these reports.

**Fix.** The proposer checks [rulings](652-ban-then-close.md) at the close.

**Test:** `tests/reducer/test_verdicts.py`.
