# One epoch's error scored the whole sample

Found by an independent test of the connectors, run by a model. Entry 4151 has a fix that failed (`again-tasks-reduced-error-never-scored`).

**How it showed.** With `Epochs(2, "max")` and `score_on_error=0`, a sample that passed and then raised scored 0. One that raised first never had its second epoch.

**Cause.** A rollout is all of a sample's epochs, and only the scheduler knew the declared score.

**Fix.** From format 13 an assignment has the declared scores, in a named field that older workers ignore. The worker runs every epoch, gives those scores to the ones that failed, and reduces.
It writes them as the other epochs do, since `mode` tells "I" from 0. If the outcome is the declared score, the rollout raises as before, so the team still sees the error. `ShardFunction` had the same fault.

**Still open.** A team's function that wraps ours is not told the declared scores, so there a later epoch's error still replaces a pass (`tests/known_issues/test_connectors.py`). So does a later epoch's time-out, since `rollout_timeout_s` stops the whole rollout.

**Cost.** The epochs after an error are now paid for.

**Tests.** `test_under_a_reducer_only_the_epoch_that_raised_gets_the_declared_score` and its neighbours in `tests/harnesses/test_inspect_stages.py`.
