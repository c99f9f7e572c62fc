# `epochs=Epochs(3)` saved nothing and never returned

**Found** by an independent test of the connectors, run by a model: `team-inspect-epochs-option-hangs`. On a task with a reducer, every epoch ran and the job stayed empty.

**Cause.** The plan took the option's absent reducer for the task's. That raised in a hook, and Inspect only logs such errors.

**Fix.** The task's reducer stays, as in Inspect. Any error in a hook now stops further epochs, and `run` raises it.

**Test.** `tests/harnesses/test_inspect_options.py`.
