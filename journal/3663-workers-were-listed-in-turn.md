# Workers were listed in turn

Found by an independent test of the guards and limits, run by a model. It was a lead, with no script.

**How it showed.** `GET /v1/workers` took one round trip to every reducer for each worker with a verdict.

**Cause.** The listings of their closed jobs ran one after another.

**Fix.** They run 32 at a time.

**Test.** `tests/reducer/test_what_readers_hear.py`.
