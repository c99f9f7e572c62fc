# A printed spec forgot a filter that a metric named

**Found by** an independent test of files, run by a model: `files3-spec-forgets-metric-filter`.

**How it showed.** `pool --metric exact_match,flexible-extract` gave 0.70. The job of its `--print-spec` went final at 0.10, on the first filter.

**Cause.** The reader of lm-eval's samples split the filter off in its own copy of the rules, and the spec was made from the caller's.

**Fix.** A table says which filter it was read with, and the spec takes that. The same lines ignored a second metric's filter, and refused this spelling beside a job's own filter.
Two filters are now refused by name, and the spelling always works.

**Test:** `test_a_printed_spec_keeps_its_filter` in `tests/formats/test_parts.py`.
