# Hung draws raised the limit on hung draws

Found by an independent test of lost draws, run by a model: `third-draws-timed-out-draws-raise-the-limit`.

**How it showed.** With `score_on_timeout` and no `rollout_timeout_s`, 5% of the draws hung. The first few timed out after 60 s, and the rest got stand-ins at the deadline. A true 0.89 was given as 0.92.

**Cause.** A draw with a declared score passed for a finished one. Once 1% had timed out, the limit was thirty times as long. A later scheduler learnt the same from the saved reports.

**Fix.** Such a draw is kept as an unfinished one. No report says which draws hung, so a later scheduler leaves out those that have the declared scores and took over half of the limit that the others give.

That alone would score zeros for as long as a provider stays a hundred times as slow. So time-outs count as lengths once four have come with no finished draw among them, and the last began after the first had ended.
Without the four, two hangs in a row on one slot raised the limit.

**A regression.** An independent test of this fix, run by a model, found that a slow outcome of a third of the draws then scored 0 every time (`again-draws-common-long-draws-score-zero`).
The limit is patient while over a tenth of the draws are long, but only running ones were counted, and the slots cap those. The stopped ones now count too, so at most about a tenth are stopped.

A further such test found that a job with a quarter of true hangs then waited a quarter of its deadline for each, and ended `incomplete` (`again-verdicts-common-hangs-end-incomplete`).
Once one has timed out even after that wait, the stopped ones count no more. Such a job still pays that wait once.

**Cost.** In virtual time, with 8 slots whose draws all slowed from 1 s to 100 s, 14 of 400 got the declared score, where 6 did before. An outcome of under a tenth of the draws that truly outlasts the limit now gets that score every time, as the manual says. Before, only the first 1% did.

**Tests.** `tests/scheduler/test_hung_scores.py`.
