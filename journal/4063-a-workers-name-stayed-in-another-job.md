# A worker's name stayed in another job

Found by an independent test of deletion with planted markers, run by a model: `marks-worker-name-stays-in-other-job`.

**How it showed.** The name of a worker that had reported only to a deleted job stayed in another team's job, on the disks and in later backups. No answer showed it.

**Cause.** To save time, a job whose workers were nearly those of the last job shared that job's table of names, which was then archived with its reports.

**Fix.** Jobs share the table only if their workers are the same. A node's log also gives a conviction's metric only by its digest now. Jobs that closed earlier keep their spare names.

**Cost.** A close builds a table of its workers more often. That was not measured.

**Still open.** The same test found that removing a submitted label writes its key to the ledger, whose files keep it after a deletion. Storing a digest would fix that, and needs a new form of amendment.

**Tests.** `tests/reducer/test_nothing_lingers.py`. The open case is in `tests/known_issues/test_calls.py`.
