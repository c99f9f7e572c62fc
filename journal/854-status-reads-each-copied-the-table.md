# Each read of a large job's status copied its table

**Script:** `stress-status-reads-copy-table`. **Found by** an independent test of overload, run by a model.

**How it showed.** 60 readers of a job of 1,000,000 shards with unscored rollouts took 23 s and 3.2 GB, and stalled other jobs for 6 s.

**Cause.** Each reader gathered every short report for itself, with no turn. For each slice, a replica looked through its whole table again.

**Fix.** Readers of one large job share the next read that begins, and its answer (`reducer/sharing.py`). The largest jobs' reads take turns.
A replica looks through 16 MB of its table for one answer. The script's reads now take 3 s and 146 MB.

**Test:** `tests/reducer/test_shared_reads.py`.
