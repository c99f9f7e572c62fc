# A sweep reloaded its models

Found by an independent test of the connectors, run by a model: `harness-lm-eval-sweep-reloads-models`.

**How it showed.** Three checkpoints were submitted together to one worker. It made 16 loads, and no job was final after 100 s. One after the other, they took 26 s.

**Cause.** Every tenth slot goes to another job, and the worker changed its model for each. Each attempt that it handed back also doubled its rest, so it idled after a load for as long as that had taken.

**Fix.** While a model has work, the worker keeps it for ten times as long as its load took, and hands other jobs' shards back. That replaces the rule of no two loads in a row, under which the second ran inside a draw. A rest after `RetryLater` is now at most twice the wait that was asked for. The script then makes three loads in 25 s.

**Cost.** Another model's job may wait for that long.

**Tests.** `test_what_is_loaded_is_kept_while_it_has_work_but_not_for_ever` and `test_a_worker_that_asks_to_wait_is_tried_again_about_as_soon_as_it_asked`.
