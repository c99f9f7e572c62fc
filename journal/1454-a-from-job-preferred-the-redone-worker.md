# A `from_job` preferred a redone worker's late report to its rerun

**Found by** an independent test of the core, run by a model: `record3-from-job-counts-redone-worker`.

**How it showed.** A worker was redone while it still had shards running, and the job closed. Its reports and the reruns both came late. A `from_job` counted the broken worker's: 0.48 for a true 0.80.

**Cause.** Only open tables ranked a redone worker's earlier generations last. A closed job did not keep which workers its redos had named.

**Fix.** From format 6 the stored result keeps them beside its body, and a `from_job` ranks by the same rule. A job that closed earlier has no such list, and needs `without_workers`.

**Test:** `test_a_from_job_takes_the_late_rerun_before_the_redone_workers_older_late_report` in `tests/reducer/test_redone_workers.py`.
