# A cleared ban stayed on a job's page

Found by a run of CI on a saturated machine: the notice of a ban outlasted `clear` by 60 s.

**Cause.** A final job's page rests for up to 20 s after it reads the workers. It also rested after a read that failed or was partial, which keeps the last known bans. Two time-outs thus took the whole minute.

**Fix.** Only a whole answer earns a rest. Otherwise the page asks again at its next refresh.

**Evidence.** With two requests left hanging after `clear`, the test failed as in CI, and it passed with the fix. The cluster's logs of the CI run were gone, so it is not proven that the same happened there.

**Test.** `test_a_jobs_page_does_not_rest_after_a_slow_answer_that_lacks_workers` in `tests/monitoring/test_dashboard_barred.py`.
