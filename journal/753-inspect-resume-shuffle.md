# A resumed shuffle counted some questions twice

Found by an independent test of files, run by a model (`files-inspect-resume-shuffle`). With `sample_shuffle=True` and no
ids, only 30 of 40 questions were asked.

**Cause.** Inspect numbers samples after it shuffles them, and the spec held only those numbers.

**Fix.** A plan ignores an unseeded shuffle, and `params` have a fingerprint of each id's question, so a dataset that
shuffles itself is refused. Workers check it too. Metadata counts only where questions repeat, as it often has paths.
Numbering by content was considered, and dropped since such ids would pair wrongly with plain logs.

**Test.** In `tests/formats/test_same_run.py`: `test_a_resumed_shuffle_asks_each_question`,
`test_another_run_does_not_join_the_job`.
