# `pool` missed `grouped` under a dict scorer

**Found by** an independent test of files and connectors, run by a model: `files3-inspect-grouped-dict-scorer`.

**How it showed.** `pool` gave 0.75 where Inspect, with `all="groups"`, gave 0.5. It also missed a `to_float`.

**Cause.** A figure was known by its key in the log, which is `grouped_all` or `all2` there.

**Fix.** A group's figure is known by its own name.

**Test:** `tests/formats/test_inspect_live.py`.
