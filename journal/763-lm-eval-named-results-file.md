# lm-eval's results were not found under another name

Found by an independent test of files, run by a model (`files-lm-eval-named-results-file`). After `--output_path
out/run.json` the folder was refused, and its samples gave 0.6 for 0.5.

**Cause.** Only `results_TIME.json` was known.

**Fix.** Any `*_TIME.json` with the task's results counts, and totals given beside samples are passed over.

**Test.** In `tests/formats/test_layouts.py`: `test_a_results_file_under_another_name_is_followed`.
