# A left-out worker stays in small clusters

This was found by an independent test of the clients and connectors, run by a model. Its test is in `tests/formats/test_inspect_carried_on.py`.

**How it showed.** An Inspect task had clusters of two sizes and two epochs. A broken machine scored 0 in the first epoch and was killed, and a sound one resumed the run. A `from_job` without the broken worker was final at 0.52 (0.19 to 0.64) for 1. With clusters of one size it gave 1.

**Cause.** `Saver._save_whole` sends a smaller cluster as one report under the name of the process that finished it. That report has the earlier process's scores, and no `others`.

**Fix.** Each saved outcome keeps its worker, and the whole report names them as `others`.
