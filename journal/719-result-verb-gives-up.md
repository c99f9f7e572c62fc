# `clippool result` gave up at an early outage

Found by an independent test of the clients, run by a model (`clients-result-verb-gives-up`). It exited 1 at an outage in its first 10 s.

**Cause.** It took having no answer yet for a wrong URL.

**Fix.** It prints the cause, and waits until its `--timeout`.

**Test.** `test_the_result_verb_outlasts_an_outage_at_its_start` in `tests/client/test_outages.py`.
