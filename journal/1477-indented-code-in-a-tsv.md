# A TSV with indented code in a cell was refused

**Found by** an independent test of the clients and connectors, run by a model: `sdk5-tsv-indented-code-refused`.

**How it showed.** Each line of the cell happened to have as many tabs as a row.

**Cause.** [The check for stray quotes](1408-a-quote-swallowed-rows.md) counted only tabs.

**Fix.** Lines that all begin with a tab are not rows, if their own row has a first cell.

**Test:** `test_quotes_that_would_swallow_rows_of_a_tsv_are_refused` in `tests/formats/test_parts.py`.
