# A goal that was tried again with more rollouts forgot its earlier answer

Found by an independent test of the record, run by a model: `record-top-up-forgets-earlier-answer`.

**How it showed.** Three jobs in a row tested one goal, each with more rollouts, and all had `earlier_results` 0.

**Cause.** An answer counted only if the shards, the goal or a `without_*` changed.

**Fix.** It also counts if a job with a goal adds rollouts.

**Test.** `test_a_goal_that_is_tried_again_on_other_reports_counts_the_answer_seen`.
