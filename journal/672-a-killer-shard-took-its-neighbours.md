# Sound shards were given up beside one that kills its worker

**Found by** an independent test of workers, run by a model: `workers-killer-takes-neighbours`.

**How it showed.** All four shards of a worker were given up.

**Cause.** Lost shards were dealt together again.

**Fix.** A worker runs one shard at a time of those of a job that have been lost twice.

**Test:** `tests/scheduler/test_no_stalls.py`.
