# A job with uneven or unnamed shards counted a broken worker

No script. Found by reading, by a model, and then reproduced.

`report` sent such a job its shared shards whole, and nodes dropped who ran each rollout. So the job counted a worker that `pool` cuts.

**Fix.** `report` sends `ran_by`, and a node keeps it unless it comes from a job token. Any other token may already send single rollouts under any name.

**Rejected.** Single rollouts for every job. A smaller shard would never be complete, and an unnamed one would lose its task's key.

**Tests.** The last two of `tests/formats/test_ordinary_files.py`.
