# Four tasks showed a win

**Found.** Script `figures-rank-small-group-false-win`, from an independent test of the figures, run by a model.

**How it showed.** Three sweeps in ten of equal models had a false win.

**Cause.** Four nearly equal differences reach Student's far tail.

**Fix.** A ranking's p-value is no less than that of the rarest deal of the scores. Unpaired tests get Student's tail too. The gate keeps its tests, since a floor there would let more candidates pass.

**Test.** `tests/analysis/test_awkward_scores.py`.
