# A note gave one model another's errors

**Found.** Script `public-split-note-blames-other-model`, from an independent test of public result files, run by a model.

**How it showed.** Both sides of `--split-by` were said to have six errors.

**Cause.** Errors were counted before the rows were selected.

**Fix.** They are counted among the selected rows, for Harbor too.

**Test.** `tests/formats/test_several_runs.py`.
