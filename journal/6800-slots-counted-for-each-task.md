# Slots counted for each task

This was found by an independent test of the dashboard, run by a model.

**How it showed.** A worker of five tasks with 8 slots showed 40. An idle, failing worker showed 8 in use.

**Cause.** The page summed each task's slots, and took all that were not free to be in use. A failing worker has none free. A worker's own row counted grants that waited.

**Fix.** `GET /v1/workers` has `slots` and `task_slots`, which count each process once, by its `run_id`. `busy_slots` counts only draws that have started. The page has one row for each task.

**Tests.** [In a browser](../tests/monitoring/test_dashboard_load.py), and [in the scheduler](../tests/scheduler/test_slots_in_use.py).
