# Two backups to one name shared a file

**Found by** an independent test of the operator's tools, run by a model, as a lead. Repeated on the backup's writer.

**How it showed.** A second backup to a name emptied the `.partial` that the first was writing, and gave that file the final name.

**Cause.** Only the final name was checked, and only at the start.

**Fix.** A backup holds a lock on `NAME.partial.lock`, and a second one is refused. The next backup clears up what a killed one left.

**Rejected unbuilt.** A name of its own for each run, which leaves a large file for each kill. A lock on the `.partial` itself, which can shut SQLite out on a network file system.

**Tests:** `tests/node/test_backup_file_names.py`.
