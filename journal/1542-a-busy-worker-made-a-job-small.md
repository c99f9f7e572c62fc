# A busy worker made a job too small to name a broken one

**Found by** an independent test of the estimator, run by a model, as a lead with no script.

**How it showed.** One of eight workers scored 0 on both its shards, where the rest passed 99.8%. Beside a ninth that ran 100 shards, it was named in 2% of 300 jobs, and by estimator 6 in all. The interval covered.

**Cause.** [1313](1313-two-failures-convicted-a-worker.md) spares a pair in a job of under 32, and counted only the sample that says what is usual.

**Fix.** For that limit, estimator 8 counts all reports. It is named in 99%. In six honest layouts with such a busy worker, a sound one is named in 2.7% at most, from 2.0%.

**Tests:** `test_a_busy_worker_does_not_make_a_job_too_small_to_name_a_broken_one` and the next in `tests/pooling/test_fleets.py`.

**Another lead, that rescaling changes intervals.** Of 300 random pairs of jobs with a declared range, times 100, two changed, by 2.3% of a width at most.
With no range 31 changed. In 23 of them the range for missing scores was no longer `"evident"`, which the result says. The other eight were not traced.
