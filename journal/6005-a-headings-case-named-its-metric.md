# A heading's case named its metric

An independent test of the readers of files, run by a model, found it (`field-compare-minds-heading-case`). `compare` refused files headed `correct` and `Correct`.

**Cause.** The default pass/fail metric was named by its heading as typed.

**Fix.** It has one name, however the heading is spelt.

**Test.** `test_a_metric_has_one_name_however_its_heading_is_spelt` in `tests/formats/test_left_out_files.py`.
