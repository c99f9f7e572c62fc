# A top-up of a scheduled job hid its reruns

**Found** by an independent test of the operator's tools, run by a model: `ops-topped-up-job-hides-reruns`.

**How it showed.** `restore` gave a job on an old disk the passes that had ended quickly. The slow failures were drawn again with nothing listed, and the interval missed the truth.

**Cause.** A series has scores, but no record of starts. An interrupted job makes up for that by marking each missing rollout as unknown. A top-up did not.

**Fix.** If the series has a score that no replica has, the top-up first marks each shard that the series did not have in full at the loss. Its scores then count as reruns.
The marks are further bits of the job's failed shards, so they travel with those, and a running scheduler need not hear of them. They need format 13. A restore that adds no score marks nothing.

**Cost.** A shard that had some of its rollouts is marked whole, so the interval is wider than it need be.

**Test.** `test_the_draws_that_may_have_been_running_are_unknown` and the next, in `tests/backup/test_old_disk.py`.
