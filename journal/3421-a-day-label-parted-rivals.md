# A label for the day parted rivals

Scripts: again-spool-rank-splits-by-incidental-label and again-spool-rank-still-crosses-benchmarks. Found by an independent test of the dashboard, run by a model.

With a label for the day, the best model had "no rival" and a poor one a "real" lead. That was a regression. If each model had run one benchmark, all met in one column, as in 0.12.

**Cause.** The page ranked within every label that crossed the rows, even if the reader had chosen the columns, and within no other.

**Fix.** The columns are `benchmark` or the reader's choice. Another label splits them only if it tells a cell's jobs apart. Jobs that lack that label meet each other, also in `rank` with several `--within`.

**Tried.** Ignoring a label that a whole column lacks would compare each cell's newest jobs, which may be of different subsets.

**Open.** If the benchmarks' label has another name and no columns are chosen, the page still guesses, and both mistakes remain: `tests/known_issues/test_rank_page.py`.

**Tests.** `test_an_incidental_label_does_not_part_rivals` and the next two in `tests/monitoring/test_dashboard_winners.py`.
