# The same Inspect run could not resume once its choices were shuffled

**Found by** an independent test of the fixes to the clients and connectors, run by a model: `files4-inspect-many-choices`.

**How it showed.** `Conflict`, for other right answers, with over 26 choices or a target in lower case.

**Cause.** [The fingerprint](1406-a-resume-with-other-pictures.md) took the right choice's text only for the letters A to Z. Inspect numbers the later ones, and ignores case.

**Fix.** It names the choices as Inspect does.

**Test:** `test_choices_in_another_order_are_the_same_run` in `tests/formats/test_inspect_live.py`.
