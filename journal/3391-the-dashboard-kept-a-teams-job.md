# The dashboard showed one team's job to the next

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** After a sign-out during a load, the next team could open the first one's job. Searches, addresses and the tab's title also stayed.

**Cause.** An answer that came after the sign-out refilled the cache of closed jobs, whose check ignored a 403.

**Fix.** A call that outlasts its sign-in never ends. A 403 counts against the cache. Each entry of the tab's history records the sign-in that used it, and leads to the first page under any other.

**Test:** `tests/monitoring/test_dashboard_access.py`.
