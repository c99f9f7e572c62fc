# Late reports stayed in another job's record

Found by an independent test of the replicas, run by a model: `replicas-deleted-late-reports-stay`.

**How it showed.** A deleted job's `uri`s stayed on every disk.

**Cause.** A job's record of late reports could have the sources of its whole batch.

**Fix.** It has only its own. Records that earlier releases wrote keep the others until they expire.

**Test.** `tests/reducer/test_nothing_lingers.py`.
