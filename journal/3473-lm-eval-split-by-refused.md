# lm-eval's folder could not be split

**Found.** Script `public-lm-eval-split-by-refused`, from an independent test of public result files, run by a model.

**How it showed.** `--split-by model` was refused for having several models.

**Cause.** Only Inspect's logs were parted before they were read.

**Fix.** So are lm-eval's.

**Test.** `tests/formats/test_several_runs.py`.
