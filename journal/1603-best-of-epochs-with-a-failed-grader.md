# The best of four was taken from fewer, if one scorer failed

**Found by** an independent test of the clients and connectors, run by a model: `sdk7-inspect-max-ignores-failed-grader`.

**How it showed.** With two scorers and a `max` reducer, an epoch that only one had scored left the other's maximum too low, and counted.

**Cause.** A sample was short only if an epoch had no score at all.

**Fix.** It is short in each metric whose scorer crashed in an epoch, or said that it failed.

**A first version,** as an independent test of it by a model showed (`sdk9-reducer-drops-optional-metric`), also dropped scores that were absent on purpose, and gave 6 for Inspect's 28.5.

**Test:** `tests/formats/test_inspect_reducers.py`.
