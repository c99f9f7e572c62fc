# A goal ignored bans in its baseline

**Found** by an independent test of the figures, run by a model, which read it in the code.

**How it showed.** A goal gave a verdict against a baseline that a banned worker had run, where `compare` could not tell.

**Cause.** The submit read the baseline with the record's doubts alone.

**Fix.** It also doubts the workers that are banned or convicted then, as `compare` does.

**Test.** `tests/stopping/test_stop_on_cluster.py`.
