# A generator's last score was replaced

**Found** by an independent test of a team's use of workers, run by a model: `team-generator-last-score-replaced`. A generator yielded 1 for each of four rollouts, and its clean-up then raised or was slow. The job gave 0.75.

**Cause.** The task's process held the last draw until the function ended, and dropped it on any failure. The scheduler then gave that rollout the declared score.

**Fix.** With its last score, the process now tells the worker how the attempt would end (`Progress.if_cut_short`). The worker uses that after an error, a crash, a time-out or a stop. Clean-up gets `cleanup_s` beyond the rollout's limit. We did not send the draw to the scheduler at once, since the shard would be saved and its clean-up stopped.

An independent test of this fix, run by a model, found that a generator which yields many scores for one seed lost all but the first to an error (`again-tasks-first-score-stands-for-shard`). So a score is the last only if the job gives a number of rollouts.

**Test.** `tests/worker/test_outside_rollouts.py`.
