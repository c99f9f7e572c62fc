# `--group-by provider` was refused

**Found.** Script `public-promptfoo-group-by-provider-refused`, from an independent test of public result files, run by a model.

**How it showed.** The manual's command failed on promptfoo's output.

**Cause.** Each provider has its own `promptIdx`, which passed for a further model.

**Fix.** A column that only tells the same models apart is accepted.

**Test.** `tests/formats/test_several_runs.py`.
