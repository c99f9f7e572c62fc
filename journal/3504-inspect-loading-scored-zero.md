# Loading a task was charged to its first rollouts

**Found** by an independent test of the connectors, run by a model: `team-inspect-loading-scores-zero`. Rollouts that waited for a download timed out and got the declared 0, though no solver ran.

**Cause.** Tasks were made inside the first rollouts.

**Fix.** A worker hands rollouts back, as by `RetryLater`, until it has loaded. So do both `ShardFunction`s, which loaded tasks and models inside a draw. Inspect's default limit on sandboxes made rollouts queue on their own time, and is lifted.

The cost: the scheduler's rests double, so a worker may idle after a load for about as long again, up to a minute. A shard function that needs two loads in a row does the second inside its draw, or two jobs could take turns at loading for ever.

An independent test of this fix, run by a model, found that nothing stops a load that hangs (`again-tasks-hung-load-wedges-worker`). That stall is open. We kept the fix, since the old bug gave wrong answers.

**Test.** `tests/harnesses/test_inspect_options.py` and `test_lm_eval.py`.
