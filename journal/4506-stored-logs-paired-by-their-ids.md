# Logs that were stored as jobs paired by their default ids

**Found** by an independent test of the clients, run by a model: `clients-reported-logs-mispair`.

**How it showed.** Two logs of a shuffled dataset were sent to jobs with `pool --print-spec` and `report`. `regressed` listed 10 of 40 unchanged tasks.

**Cause.** Only the connector put its questions' hashes in a job's `params`.

**Fix.** A printed spec has them too. Since one spec may serve several logs, `report` refuses a log that has other questions under those ids.

**Not chosen.** Keying each report by its question: a reworded prompt would then pair with nothing.

An independent test of this fix, run by a model, found six faults in it.

- Stored logs whose texts repeat all had one fingerprint, and paired by place (`again-tasks-stored-logs-pair-by-place`). It now covers what is described, and the ids.
- Stored logs whose solver wrote their metadata were refused (`again-tasks-stored-agent-logs-unpaired`). Unlike fingerprints show nothing there.
- One of two logs of the same questions was refused (`again-tasks-part-of-two-tasks-refused`), since keys and marks rest on all of the files. A part is now checked only by the words of the first 128 questions.
- A `from_job` could not add samples (`again-tasks-stored-log-cannot-grow`). The hashes now lie among the `params` that it may change.
- With two tasks, a reworded prompt parted the jobs (`again-tasks-reworded-suite-unpaired`), since their shards alternate and no prompt was found. We undid the fix for specs of several tasks, which is **still open**: `tests/known_issues/test_stored_logs.py`.
- Stored logs that differ only in their pictures still pair (`again-tasks-stored-pictures-mispair`). Their keys count as unsure, since a connector's job hashes pictures in another way. That is **still open** too, with no fix tried.

**Tests.** `test_logs_that_are_stored_as_jobs_pair_by_what_they_ask` and the next two, in `tests/analysis/test_inspect_sides.py`, and two in `test_asked.py`.
