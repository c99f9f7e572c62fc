# A store's hiccup made a partial restore final

Found by an independent test of the operator's tools, run by a model: `runbook-store-hiccup-cancels-final-job`, `runbook-repeated-restore-hides-lost-reports` and `runbook-resume-ignores-unread-objects`.

**How it showed.** S3 answered 503 for some objects during a restore. Five final jobs came back cancelled. An open job came back with none of its 40 reports and ten void ones. `resume` let a redone worker back in. A repeat mended none of them.

**Cause.** A restore goes on past what it cannot read. That is safe for closed jobs, which a repeat adds. But an interruption and a resume are final.

**Fix.** Both wait while the store lists a pack, or a part with no readable marks, and fails to give it. An object that is gone or damaged cannot come back, and holds up nothing. We did not let a result replace its interruption, since that has been read too.

**Cost.** An operator must delete an object that the store will never give, before open jobs are restored.

**Test.** `test_no_job_is_interrupted_or_resumed_while_the_store_withholds_what_bears_on_it`.
