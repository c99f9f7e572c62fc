# A job pinned to a fingerprint never ran

**Found by** an independent test of workers, run by a model (`runner-job-pinned-to-fingerprint-waits`).

**How it showed.** A job whose `task_version` came from another's `task_versions` waited beside the idle worker that had it.

**Cause.** `_admits` compared it only with a declared version.

**Fix.** `Traits.has_any` is the one test of a worker's version.

**Test.** `test_a_job_may_name_a_fingerprint_as_its_version`.
