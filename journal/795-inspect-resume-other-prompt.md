# A run with another prompt joined the job

Found by an independent test of this release's fixes to files, run by a model (`files-inspect-resume-other-prompt`). After an
error, a run with another system message resumed the job, whose figure mixed both prompts.

**Cause.** The fingerprint of a run's settings had its solvers' names, and not their arguments.

**Fix.** It has the arguments of solvers and scorers. In a folder, a partial run with other settings is refused until
`--repeats` says what it is, since the earlier log would fill its gaps.

**Test.** `test_another_prompt_is_mixed_in_neither_live_nor_from_logs` in `tests/formats/test_same_run.py`.
