"""The HTTP API, and the real sockets, disks and clocks on which a `clippool.reducer` runs.

Start at `main.py`, which starts one reducer process. `routing.py` matches each call to a route and checks its
token's role. `jobs.py`, `reports.py` and `workers.py` have the main routes. The same routes are served over
plain HTTP (`http.py`) and over the SDK's long-lived connection (`stream.py`).
"""
