# Under parity, a cut-off generator holds shards that it never got

Found by an independent test of the core under faults and load, run by a model, on 0.16.0.

## How it showed

One of four real workers of a generator was cut off from the nodes, and still reached the other workers. Its job, under `parity:2+1`, waited for its deadline beside three idle workers, and ended `incomplete`.
Under `hedge` it was final 6 s after the cut. A grant must be on its way when the cut begins, which is likely with brief rollouts.

## The cause

Each relayed `Hello` denies that grant, in `matching._deny_omitted`, which does not mark its run as broken. So `runs.tend` reserves the rerun for the same run, and grants it to the same worker again, though that offers no slots.
The test passes if a denial breaks the run.

[A test](../tests/scheduler/test_parity_runs.py) failed before the fix.

**Fix.** A grant that a worker with no slots denies breaks its run, so the shard goes to another worker.
