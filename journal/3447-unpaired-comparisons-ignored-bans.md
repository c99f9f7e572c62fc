# Unpaired comparisons ignored bans

**Found.** Script `figures-unpaired-ignores-ban`, from an independent test of the figures, run by a model.

**How it showed.** The gate passed a job that a banned worker had run, and said that the ban was allowed for.

**Cause.** Unpaired figures came from the stored results, and `--unpaired` fetched no reports.

**Fix.** `Evaluation.today` widens the stored intervals by those of today's judgement. Comparisons and rankings read that, and always fetch the reports.

**Test.** `tests/analysis/test_unlike_sides.py`.
