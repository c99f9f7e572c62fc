# "No answer" was taken for an edit of a wrong answer

**Found by** an independent test of the clients and connectors, run by a model: `sdk7-inspect-noanswer-taken-for-edit`.

**How it showed.** With a reducer that tells `N` from `I`, as `mode` does, Inspect's stored score was replaced by the default one.

**Cause.** Equal scores must reduce equally, or one was edited. That test compared numbers, and both grades are 0.

**Fix.** It compares the values that the scorers gave, and `mode` counts those too.

**Test:** `tests/formats/test_inspect_reducers.py`.
