# An exported frame was refused if a report lacked its first metric

A lead of an independent test of files, run by a model. It has no script.

**How it showed.** `pool` refused the CSV of `to_pandas()` for an `n` of 0.

**Cause.** It read only the plain columns, as a file of one metric.

**Fix.** It reads the named metrics, led by the one that the plain columns repeat, as for the JSON export.

**Test.** `test_an_exported_frame_reads_though_a_report_lacks_its_first_metric` in `tests/formats/test_unlike_rows.py`.
