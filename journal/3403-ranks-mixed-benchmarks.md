# The dashboard ranked an easy benchmark against a hard one

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** With labels for benchmark and seed, it called the worse model's lead "real".

**Cause.** It chose the one label that gave the most rivals for its columns, and kept each cell's newest job.

**Fix.** A column is a value of every label that varies within a row and that rows share. `within` takes several labels for that.

**Test:** `tests/monitoring/test_dashboard_winners.py`.
