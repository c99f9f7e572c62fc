# A large plan held its planner

Measured in entry 2130, and listed under K24.

**How it showed.** Planning a layout across zones held the planner's event loop for 0.6 s with 396 reducers.

**Cause.** The plan was computed inside the change of the map.

**Fix.** For over 24 reducers it is computed in a thread first, and used if the nodes and targets are still the same. The pause was not timed again.

**Test.** `tests/reducer/test_large_plans.py`.
