# A live Inspect run closed a job that should have been held

**Found by** an independent test of the fixes to the clients and connectors, run by a model: `files4-inspect-from-job-drops-hold`.

**How it showed.** A run with the `from_job` of a held job went final at its end, with no chance to redo a shard.

**Cause.** [The default of `"manual"`](1452-a-live-run-closed-early.md) overrode the `close` that `from_job` supplies.

**Fix.** A job that exists keeps its `close`. A new one is held if its source was.

**Test:** `test_a_run_from_a_held_job_is_held_too` in `tests/formats/test_inspect_runs.py`.
