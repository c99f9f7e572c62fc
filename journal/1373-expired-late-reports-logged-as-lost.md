# Late reports that had expired were logged as lost

**Found by** an independent test of the operator's tools, run by a model, with no script: "no replica has a good copy" was logged, though no job lacked a report.

**Cause.** One way was reproduced, and the tester's may be another. If a chain's first segment expires and `keep_reports_s` then grows, the chain is broken. A quorum says that it has
expired, which was counted with the losses.

**Fix.** Only a loss is logged.

**Test:** `test_late_reports_that_have_partly_expired_are_not_logged_as_lost`.
