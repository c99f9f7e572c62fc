# The gate ignored a task with its own scorer

No script. A lead from an independent test of the connectors, run by a model.

A small Inspect task fell from 1 to 0, and the gate passed. Its scorer was not the first metric, so its group was never tested.

**Fix.** Such a group is tested on the first metric that it has. If it lost more than the margin there, the gate cannot tell, since that metric's unit and direction may differ.

**Test.** `test_the_gate_does_not_pass_the_fall_of_a_task_with_its_own_scorer`.
