# A live Inspect run closed without its slowest samples

**Found by** an independent test of the connectors, run by a model: `files3-inspect-live-inferred-close`.

**How it showed.** With the manual's `spec={"min_coverage": 0.9}`, the job went final at 1.00 while eight slow, failing samples were still running. The log gave 0.92.

**Cause.** A declared `min_coverage` makes `close` default to `"auto"`, and `run` set none, though it closes the job itself.

**Fix.** `run` submits with `close="manual"`. A job that is already `"auto"` can still be carried on. `pool --print-spec` already did so, and a job with a task is closed by its scheduler.

**Tests:** the last two of `tests/formats/test_inspect_runs.py`. The second guards the upgrade.
