# Ordinary tags and metadata were refused, and a misspelling made a model

No scripts. Leads from an independent test of files, run by a model.

- A file of tags needed commas, no title and whole names. It now finds its header as scores do, and takes an id without its suite or hash if only one task has it. Tags that look alike are one.
- promptfoo's `metadata.policy` passed for a column of models. There, metadata that splits no test is the test's own.
- `--split-by` made a further model of one row's other case, and the real one lost that task. Look-alike values with unequal numbers of rows are refused, with the line, since they may also be two models.

**Tests.** `tests/formats/test_ordinary_files.py`.
