# A removed label left its key in the ledger

Found by an independent test of deletion with planted markers, run by a model.

**How it showed.** A label was given at the submit and removed later. After the job's deletion, its key was still in etcd's files.

**Cause.** The ledger keeps a job's differences from its submitted labels, and a removal named its key.

**Fix.** Once every node has format 13, a removal has a digest of the key instead. Keys that were stored before still apply. A restore into a held upgrade leaves such a job for later, since 0.14 would show the label.

**Cost.** Release 0.14 would restore such a job from a later backup with the label (`again-calls-old-restore-revives-removed-label`). A restore has only ever promised to load its own or an earlier release's backup, and the guide now warns of the rest. Reading the labels of such a job hashes its submitted keys.

**Tests.** One each in `tests/reducer/test_nothing_lingers.py`, `tests/ledger/test_amendments.py` and `tests/backup/test_shares_in_upgrade.py`.
