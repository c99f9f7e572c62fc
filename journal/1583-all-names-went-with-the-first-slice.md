# All of a job's workers' names went with its first slice

**Found by** an independent test of limits, run by a model: `bounds5-worker-per-shard`. It is what [1266](1266-a-million-names-in-one-turn.md) left open.

**How it showed.** As a job with a million names closed, its replicas stood still together, and with a node down other jobs got 503. We traced 0.6 and 0.8 s.

**Cause.** Slices were cut by rows. The first had every name, 136 MB, and encoding that holds the GIL in any thread.

**Fix.** Each slice has the names of its own rows: in the archive, in a `from_job`'s packed reports, in a read of counted reports, and in the pieces of an accepted result.
Earlier releases already gather the names of all slices in the first two. The other two wait for format 7.
A `from_job`'s checks of the old reports moved beside the loop, and the set of names that were hashed already has a bound.

**Left then.** A replica that missed the seal copied its table in one step. [1585](1585-more-steps-took-a-whole-job.md) mends that.

**Test:** `tests/reducer/test_many_names.py`.
