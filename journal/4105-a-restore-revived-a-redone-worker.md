# A restore gave back a redone worker's reports

**Found** by an independent test of the operator's tools, run by a model: `ops-restore-revives-redone-worker`.

**How it showed.** The cluster came back on an old disk, and the team redid a worker. `restore` then added 30 earlier reports of that worker, which the result counted.

**Cause.** A redo lists the shards that its quorum held of the worker. The old disk lacked those 30, so they merged as if they had been sent after the redo.

**Fix.** A piece says how many redos its replica knew of. A worker's rows in a piece from before its redo are left out, for an open job and for an interrupted one (`histories.reports_in`).
A row that was stamped after the redo was asked for stays, since a replica may have heard of the redo late.

**Also.** The tester saw `restore` exit with 1 on a healthy, busy cluster. A job that closed during its top-up was taken for one that could not take its reports. It now counts as closed.

**Tests.** `tests/backup/test_old_disk.py`, and `tests/backup/test_closing_meanwhile.py`.
