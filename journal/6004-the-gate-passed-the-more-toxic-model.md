# The gate passed the more toxic model

An independent test of the readers of files, run by a model, found it (`field-gate-ignores-lower-is-better`).

**Cause.** The reader never looked at `higher_is_better` in lm-eval's results file.

**Fix.** An evaluation knows the metrics for which its harness says that lower is better, with a note. `rank`, `regressed` and the gate follow it. If the tasks disagree, there is only the note.
A job does not store the direction, so two jobs still need `--lower-is-better`.

**Test.** `test_a_harnesss_word_that_lower_is_better_is_taken` in `tests/analysis/test_false_leaders.py`.
