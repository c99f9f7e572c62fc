# One direction held for all columns

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** Beside pass rates, a latency's column named its slowest model as the leader. A metric that one column lacked failed them all.

**Cause.** A ranking had one direction, which it did not state.

**Fix.** Each part has its own, and each table says it. A part whose jobs lack the metric is named and left out.

**Test:** `tests/monitoring/test_dashboard_winners.py`.
