# Two models were merged if `model_id` stood beside `results`

A lead of an independent test of files, run by a model. It has no script.

**How it showed.** Two JSON files were pooled as one model.

**Cause.** The fields that go with each record were a shorter list than the headings that name a model.

**Fix.** One pattern serves both.

**Test.** `test_what_stands_beside_a_files_results_tells_two_models_apart` in `tests/formats/test_unlike_rows.py`.
