# Under 0.16's nodes, a new worker loses own errors

**Found by** an independent test of the fixes to trials before declared scores (journal 6400 onwards), run by a model (`worker-old-nodes-lose-own-errors`). It is open.

**How it showed.** Half of 160 rollouts failed by themselves, later than the passes. With 0.16's nodes, 77 and 82 were lost and rerun, and a true 0.5 came out as 0.76 [0.41, 1.00]. The interval holds. With one release on both sides, either one, none was lost.

**Promise.** N5, but only if workers are upgraded before nodes, which is not the guide's order.

**Cause, by reading.** An old leader ignores the request for a trial, and with no trial a run of failures is lost.

**Test.** `test_own_errors_are_not_lost_under_a_leader_that_gives_no_trials` in `tests/known_issues/test_reworked_workers.py`.
