# Discarded simulations counted

**Found.** Script `public-tau2-discarded-simulations-read`, from an independent test of public result files, run by a model.

**How it showed.** A voice run's folder was refused, or gave 0.4 for 0.6.

**Cause.** Each file under `hallucination_discarded` passed for a run.

**Fix.** They are left out, with a note.

**Test.** `tests/formats/test_several_runs.py`.
