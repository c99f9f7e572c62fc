# A printed spec forgot `--repeats last`, and a column that it had left out

**Found by** an independent test of files and connectors, run by a model: `files3-spec-forgets-repeats`.

**How it showed.** A job went final at 0.0 on the scores that reruns had replaced, where `pool` gave 0.5. For a spec from `--metric judge`, a part with only a `score` column was sent as `judge`.

**Cause.** The spec kept neither choice, as in [1456](1456-a-spec-forgot-its-filter.md).

**Fix.** It keeps both. The tester found that the other options are refused if they are forgotten.

**Test:** `tests/formats/test_parts.py`.
