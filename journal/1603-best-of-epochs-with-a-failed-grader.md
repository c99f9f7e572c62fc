# The best of four was taken from fewer, if one scorer failed

**Found by** an independent test of the clients and connectors, run by a model: `sdk7-inspect-max-ignores-failed-grader`.

**How it showed.** With two scorers and a `max` reducer, an epoch that only one had scored left the other's maximum too low, and counted.

**Cause.** A sample was short only if an epoch had no score at all.

**Fix.** It is short in each metric that an epoch lacks.

**Test:** `tests/formats/test_inspect_reducers.py`.
