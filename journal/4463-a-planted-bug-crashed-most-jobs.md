# A planted bug crashed most jobs

**Found by** repeating the runs of `test_the_checker_catches_a_planted_bug`, and counting each rule's violations.

**Cause.** The planted `no_dedup` doubled a job's reports but not their provenance, so pooling raised in 58 of about 110 jobs, which never closed.
Only one or two jobs showed the wrong estimate that the test waits for. With none, it would have failed.

**Fix.** The bug pools the doubled reports with no provenance, and leaves a job with no repeated shard alone. The rule now catches it in about 60 jobs, and the run takes a third as long.
The other planted bugs were each caught at least 20 times in every run. The test, its seed and its load are unchanged.
