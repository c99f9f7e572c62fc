# Inspect's own work used up a rollout's time

Two faults with one cause. An independent test of the connectors, run by a model, read the first in the code. Another found the second: `clients-image-pull-scores-zero`.

**How it showed.** A log's last rollout waited for the log to be written, and for any rollout that joined just then. A new machine's first rollouts waited for their sandbox's image. Each could time out and get the declared 0. A true 1 was final at 0.84.

**Cause.** A worker knew only when a rollout function was called, and when it returned.

**Fix.** The Inspect functions tell their worker when the sample begins, and when it has its scores (`model/stages.py`). What comes before and after is treated as a generator's set-up and clean-up are. A rollout no longer waits for an evaluation that a later one has joined.

We did not write the log in the background, since a worker that exits kills its process. A team's function that wraps ours is told nothing, since it may change the scores.

**Tests.** `tests/harnesses/test_inspect_stages.py`.

**What it missed.** An independent test of this fix, run by a model, found that the scheduler's own limit still counted from before the set-up (`again-tasks-scheduler-times-out-set-up`). It now allows for both. A learnt limit had the same fault, so it gives no declared score on a worker that has ended no draw of the job. The tests are in `tests/scheduler/test_set_up.py`.
