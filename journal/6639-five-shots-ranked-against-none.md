# Five shots ranked against none

This was found by an independent test of the clients and connectors, run by a model. It is not fixed, and has [a test](../tests/known_issues/test_quiet_commands.py) that is expected to fail.

**How it showed.** Two identical models were run by lm-eval with no shots, and one of them then with five, into one folder. `clippool rank --split-by model` called that one the best. A note said that its first run was left out for "a later run of it", as the manual allows, but nothing named the shots.

**Cause.** The reader ignores `n-shot` in the results file.
