# A printed spec forgot its filter

Found by an independent test of files, run by a model: `files2-spec-forgets-filter`.

**How it showed.** `pool --filter flexible-extract` gave 0.70. The job of its spec, filled by a plain `report`, was final at 0.20. A `--where` was forgotten in the same way.

**Cause.** The spec kept the metric, but not what chose its scores.

**Fix.** It keeps both in `params`, and `report` uses them unless it is given its own. `--repeats` is not kept: `last` would drop rollouts from other files that reuse the spec.

**Tests.** `test_a_printed_spec_keeps_its_filter` and the test after it, in `tests/formats/test_parts.py`.
