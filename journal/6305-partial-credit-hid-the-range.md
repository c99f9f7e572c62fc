# Partial credit hid the range

**Found by** an independent test of results, run by a model (`record-partial-credit-ignores-range`).

**How it showed.** Of 20 tasks, one in 20 is solved, and the others score 0 to 0.05. Only 68% of the intervals held the truth.

**Cause.** A declared range that is ten times as wide as the scores was taken to say nothing, as a loose limit on a cost does.

**Fix.** The range 0 to 1 counts if a tested metric's scores lie at one of its ends. All 200 intervals then held. The test is `test_partial_credit_at_an_end_of_0_to_1_leaves_room_for_an_unseen_task`.

**Still wrong.** One or two passes among such failures are cut as far reports, so the mean estimate is 0.033 for 0.074. The interval holds the reading that counts them.
