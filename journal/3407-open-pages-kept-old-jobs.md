# Open pages kept deleted and relabelled jobs

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** Ranks kept the old winner's name, and a deleted or unshared job stayed on its page.

**Cause.** A closed job was read once, and a question was asked again only for other ids.

**Fix.** Pages ask for their jobs' labels at each refresh, ask their question again if those or the bans change, and show nothing of a job that is gone.

**Test:** `tests/monitoring/test_dashboard_winners.py`.
