# One failed log made a folder unreadable

Found by an independent test of files, run by a model (`files-inspect-reducer-failed-log`). With `max`, `pool` and `run`
raised.

**Cause.** A failed log stores no reduced scores.

**Fix.** Its samples with every epoch are reduced here, unless the task or another log shows that the reducer has options.

**Test.** In `tests/formats/test_same_run.py`: `test_a_failed_log_with_a_reducer_reads_alone_and_beside_its_rerun`.
