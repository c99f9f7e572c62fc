# A lost job was still running

Script: `review-lost-job-still-running`. Found by an independent test of the code by reading, run by a model.

**How it showed.** After `accept-loss`, one node showed the job as running, and would not take it again.

**Cause.** Specs of other partitions were cached for good, and a read took "no such job" for a job with no reports.

**Fix.** A cached spec lasts for one epoch, and such a read is 404.

**Test.** `tests/reducer/test_refused_for_good.py`.
