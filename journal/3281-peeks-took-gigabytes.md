# Peeks took gigabytes

Found by an independent test of the guards, run by a model: `guards-peeks-take-gigabytes`.

**How it showed.** Sixteen peeks at two million single rollouts ran at once.

**Cause.** A job's size for taking turns left its rollouts out.

**Fix.** Ten planned rollouts count as a shard.

**Test.** `tests/reducer/test_bulky_input.py`.
