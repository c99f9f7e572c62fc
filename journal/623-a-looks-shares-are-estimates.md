# A look took its groups' shares for exact

Found by the model that mended the shares, in a search for the same mistake.

**Showed as:** with shards of 2 or 100 rollouts in two far-apart groups, a stopped job's interval covered 65% of 100 jobs, and a verdict's 40% of 40.

**Cause:** a group's share rests on the mean size of its shards. A look has only a sample of them, and its error lacked that part.

**Fix:** `error_of_shares` adds it, as for any ratio, to a look's and a comparison's error. A whole job's margin gets it too, since its shards are
a sample of tasks: it covered 11% of such jobs. Its `stderr` and `interval_these_tasks` do not.

**Test:** `a_look_that_must_estimate_its_groups_shares` and `a_verdict_that_must_estimate_its_groups_shares` in `tests/pooling/test_hard_cases.py`.
