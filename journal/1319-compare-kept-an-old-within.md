# `compare` repeated an earlier release's false `within`

**Found by** an independent test of the estimator, run by a model (`numbers5-compare-keeps-old-within`).

**How it showed.** After an upgrade, `compare` gave 0.7.0's -0.069 to +0.062 for a true -0.223.

**Cause.** It checked a stored interval only if that excluded 0.

**Fix.** An earlier release's interval stands only if it holds today's. Otherwise `compare` gives today's difference, and an interval that holds both and allows for the looks.

`verify` lists such a verdict since [1541](1541-verify-kept-a-misread-baseline.md).

**Test:** `test_compare_does_not_repeat_an_earlier_releases_false_within`.
