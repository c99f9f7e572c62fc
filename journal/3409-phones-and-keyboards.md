# Phones and keyboards lacked some of the dashboard

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** "Rank these jobs" hid, the focus was lost after a link, and three badges had too little contrast.

**Cause.** The link went by the current page of the list. A new page removed the element that had the focus.

**Fix.** The link shows if the search has other pages. The new page takes the focus. Three colours are darker.

**Test:** `tests/monitoring/test_dashboard_winners.py`.
