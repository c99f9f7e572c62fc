# An error in a home, a keeper or a host stopped its reducer

**Found** by an independent review of where bugs breed, made by a model.

**How it showed.** Only by reading. Planted errors confirmed it.

**Cause.** Only work on one job, and the matcher, were contained.

**Fix.** A part that fails is dropped, and the next letter or call makes another. A home refuses its waiting calls, a host rests for 2 s, and new keepers count what is running before they lend. Any other error in a turn costs a letter or a frame.

**Test.** `tests/reducer/test_scheduler_errors.py`.
