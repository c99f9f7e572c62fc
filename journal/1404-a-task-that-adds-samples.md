# A task that adds samples went final on its first ones

**Found by** an independent test of files and connectors, run by a model: `files3-inspect-added-samples`.

**How it showed.** With a `SampleSource`, the job was final at 1.0 with full coverage, and the log gave 0.5.

**Cause.** The plan saw only the first samples.

**Fix.** Such a task is refused before its job exists. Its size is unknown until it ends, so no coverage could be true. Its log still pools.

**Test:** `tests/formats/test_inspect_live.py`.
