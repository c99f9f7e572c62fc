# A resumed `seeded` job has unknown draws

**Found by** an independent test of [6700](6700-draws-go-back-as-draws.md), run by a model. The script is `resume-widens-seeded-job`. It is not fixed, and 0.16 has it too.

**How it showed.** Every disk was lost while a `seeded` job's shards were half done. The resumed job had 60 unknown draws of 120, and an interval of 0.07 to 0.93. After a cancel and a `from_job` it had none, and 0.38 to 0.62.

**The cause,** which was only read. `interrupted._close` adds a lost draw to each missing rollout of a partial shard, and nothing waives those.

**The test** is `test_a_seeded_job_that_is_resumed_has_no_unknown_draws` in `tests/known_issues/test_restores.py`.
