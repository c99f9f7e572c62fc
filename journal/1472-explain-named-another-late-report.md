# `/shards/{n}` named a late report that a `from_job` would not take

**Found by** an independent test of the core, run by a model: `core5-explain-names-wrong-late`.

**How it showed.** It named the redone worker's report, and the `from_job` took the rerun.

**Cause.** [1454](1454-a-from-job-preferred-the-redone-worker.md) changed the ranking in one of its two readers.

**Fix.** Both use the job's redone workers.

**Test:** that of 1454, in `tests/reducer/test_redone_workers.py`.
