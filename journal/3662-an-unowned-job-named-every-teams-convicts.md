# An unowned job named every team's convicts

Found by an independent test of the guards and limits, run by a model. It was a lead, with no script.

**How it showed.** `/doubted` of a job with no owner showed a named `read` token the convicted workers of all teams.

**Cause.** The route filtered by the teams that a token reports for, which for such a token are all.

**Fix.** It is filtered by the token's name, unless the token may read everything.

**Test.** `tests/reducer/test_what_readers_hear.py`.
