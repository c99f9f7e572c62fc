# A re-scored log lost to its original

Found by an independent test of files, run by a model (`files-inspect-rescored-log-loses`). 0.2 for 0.8.

**Cause.** A copy keeps the run's times, and the tie fell to file names.

**Fix.** A `-scored` copy, or one with all of the other's scores, replaces it. Any other two scorings are refused.

**Test.** In `tests/formats/test_same_run.py`: `test_a_log_that_was_scored_again_replaces_its_original`.
