# The gate passed blank scores

**Found.** Script `figures-gate-passes-unscored`, from an independent test of the figures, run by a model.

**How it showed.** A candidate with no score on its hardest 30% passed.

**Cause.** With no range, a job's missing scores were taken to lie among its own others.

**Fix.** A paired interval uses both jobs' ranges. The comparison is `unbounded` unless a range is declared or evident, and the gate then cannot tell.

**Test.** `tests/analysis/test_unlike_sides.py`.
