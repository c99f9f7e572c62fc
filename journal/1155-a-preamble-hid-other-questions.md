# A long preamble hid other questions

Found by an independent test of files, run by a model: `files2-inspect-long-preamble`.

**How it showed.** Ten questions of biology replaced ten of algebra under the same ids.

**Cause.** Only an input's first 200 characters were compared, since summaries cut a long one.

**Fix.** Whole texts are compared. An archive's transcripts are unpacked for that only if two logs share ids and a summary may be cut, which then takes as long as reading them.
Images are not compared, since a log may hold one as a path, as its bytes or not at all.

**Tests.** `test_questions_are_told_apart_after_any_preamble` in `tests/formats/test_same_run.py`.
