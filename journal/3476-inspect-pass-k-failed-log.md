# A failed log with pass_k was refused

**Found.** Script `public-inspect-pass-k-failed-log`, from an independent test of public result files, run by a model.

**How it showed.** It was said to have no score.

**Cause.** The reducer was unknown here.

**Fix.** It is known, and an unknown one is named with the remedy.

**Test.** `tests/analysis/test_inspect_sides.py`.
