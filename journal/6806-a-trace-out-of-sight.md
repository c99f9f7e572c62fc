# A trace out of sight

This was found by an independent test of the dashboard, run by a model.

**How it showed.** Selecting a shard under Errors seemed to do nothing, and ten rows did not add up to the total.

**Cause.** The trace opened below the fold, and nothing said that the list was cut.

**Fix.** The trace gets the focus and scrolls into view, and the card counts the draws that it does not list.

**Tests.** [In a browser](../tests/monitoring/test_dashboard_waits.py).
