# Time left stood still

This was found by an independent test of the dashboard, run by a model.

**How it showed.** In a busy browser it stood at 55 s while the truth fell from 41 to 21.

**Cause.** A slow peek earns a rest of up to 20 s, and the tile showed the last one as it came.

**Fix.** The times count down from that peek. One that has run out reads "Unknown".

**Tests.** [In a browser](../tests/monitoring/test_dashboard_waits.py).
