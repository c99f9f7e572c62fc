# A TSV was refused for a cell that ends in a newline

**Found by** an independent test of the fixes to the clients and connectors, run by a model: `files4-tsv-trailing-newline`.

**How it showed.** `pool` refused a sound file whose last column had a quoted answer with a newline at its end.

**Cause.** [The check for stray quotes](1408-a-quote-swallowed-rows.md) asked whether each of a row's lines was a whole row, and skipped blank ones. One line was left, which of course was.

**Fix.** It needs two lines that are not blank.

**Test:** `test_quotes_that_would_swallow_rows_of_a_tsv_are_refused` in `tests/formats/test_parts.py`.
