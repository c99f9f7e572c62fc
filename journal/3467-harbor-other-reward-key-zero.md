# Another dataset's reward was a zero

**Found.** Script `public-harbor-other-reward-key-zero`, from an independent test of public result files, run by a model.

**How it showed.** A Harbor dataset of 0.8 scored 0.

**Cause.** Every trial got a 0 for each of the job's rewards that it lacked.

**Fix.** Only its own dataset's rewards are filled in.

**Test.** `tests/formats/test_several_runs.py`.
