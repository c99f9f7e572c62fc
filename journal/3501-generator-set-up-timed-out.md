# A generator's set-up used up its first rollout's time

**Found** by an independent test of a team's use of workers, run by a model: `team-generator-setup-times-out`. A set-up of 3 s before rollouts of 0.5 s, with a limit of 2 s, gave 0.75 for a true 1.

**Cause.** Reading the first seed shrank the limit to one rollout's, but did not restart the clock.

**Fix.** The limit, the age and the length of a draw now start at the first seed. The same mistake was between rollouts: code from a `yield` to the next seed has a limit of its own, and its failure earns no declared score (`News.is_between`). That rollout is still listed as lost, since a function may read its seed late. We first told such a failure as `crashed`. Two older tests showed that this hid its true cause.

In a shard of one rollout, a generator that hangs before it reads its seed looks the same as one that never reads seeds and hangs in its rollout. Both get the declared score.

**Test.** `tests/worker/test_outside_rollouts.py`.
