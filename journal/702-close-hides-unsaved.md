# `Client.close()` told of one reporter only

Found by an independent test of the clients, run by a model (`clients-close-hides-unsaved`). `Undelivered` had 10 of 40 unsent reports.

**Cause.** Only the first outcome of `gather` was raised.

**Fix.** One error has them all.

**Test.** `test_closing_a_client_tells_of_every_reporters_reports` in `tests/client/test_what_is_a_score.py`.
