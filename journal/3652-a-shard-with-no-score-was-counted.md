# A shard with no score was counted

Found by an independent test of the core, run by a model. It had no script.

**How it showed.** A shard whose single rollouts all lacked a score was `counted` in `progress`, and `missing` in the result.

**Cause.** `progress` took each complete shard for counted, while the fold makes no report of such a one.

**Fix.** `progress` lists it as `missing`, `partial` and `short`, and leaves it out of `coverage`. None of its rollouts is wanted, and the job does not wait for it, since each said that it will not run again.

**Test.** `tests/reducer/test_scoreless_shards.py`.
