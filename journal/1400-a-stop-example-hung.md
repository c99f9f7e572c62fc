# The manual's stop example hung for a week

**Found by** an independent test of files and connectors, run by a model: `files3-inspect-stop-example-hangs`.

**How it showed.** With `spec={"metrics": {"match": ...}}` on a task with two scorers, every report was refused, and `inspect.run` waited for them until the deadline. With both scorers in another order, `unscored` was of the wrong one.

**Cause.** The run reported its own list of metrics, whatever the spec said, and did not say which one `unscored` counts. Nothing told a job with a goal that a refused shard would not come.

**Fix.** The metrics default to the spec's, and reports name their first. Under a goal, a refused report becomes a failure after each batch, and `run` raises them all at its end.

**Test:** `tests/formats/test_inspect_live.py`.
