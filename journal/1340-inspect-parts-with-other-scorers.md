# Parts of an Inspect run with other scorer options pooled as one

**Script:** `files3-inspect-parts-other-scorer`. **Found by** an independent test of files, run by a model.

**How it showed.** Two halves, scored by `match` at the end and at the start, pooled to 0.5 with no note.

**Cause.** A log's set-up had no scorer's options, and only the name of each role's model.

**Fix.** Logs whose scores would be mixed are compared in both. Only a scorer that both logs have, and that is pooled, counts. Retries and whole reruns are as they were.
The set-up itself is unchanged, since it names groups and goes into a job's fingerprint.

**Cost.** A log records only the options that were passed. So a part that spells a default out differs from one that does not, and needs `--repeats last`.

**Test:** `tests/formats/test_inspect_scoring.py`.
