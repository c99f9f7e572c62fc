# One sample's exit ended a whole Inspect log

**Found by** an independent test of the runner, run by a model: `runner-inspect-exit-uses-up-other-epochs`.

**How it showed.** One sample of 64 called `sys.exit`, and its neighbours used up their attempts with it. The job ended incomplete.

**Cause.** Inspect catches only `Exception`, so an exit ends the evaluation that all of a job's rollouts share.

**Fix.** On a worker, an exit from a solver, a tool or a scorer becomes that epoch's error.

**Test:** `test_an_epoch_has_its_own_exit_output_costs_and_commands` in `tests/harnesses/test_inspect_blame.py`.
