# A live run was carried on with other generation options

**Found by** an independent test of files and connectors, run by a model: `files3-inspect-resume-model-config`.

**How it showed.** A run with `get_model(config=...)` at low effort was resumed at high effort, and one result mixed both.

**Cause.** The plan's empty options overwrote the model's in the fingerprint. It also lacked the options of roles' models and of the reducer.

**Fix.** It has all three. The fingerprint of a run with none of them is unchanged.

**Test:** `tests/formats/test_inspect_live.py`.
