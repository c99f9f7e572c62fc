# Whole reports filled the memory

Found by an independent test of the fix of entry 3279, run by a model: `again-calls-job-token-fills-memory-by-shards`.

**How it showed.** A token that sent 20,000 lost draws for each of its shards, or under a new worker's name each time, or to a closed job, grew the job's replicas without bound.

**Cause.** Only single rollouts had to wait for memory. A job was weighed by a sample of its winning rows, which missed rivals and could miss any pattern of shards. Late reports were limited only by their number.

**Fix.** Each job counts its sources with over 1 KiB of lists exactly, outranked ones too, also after a restart or a copy. A whole report waits for memory as a rollout does if it has that much in lost draws and other workers, or is a bulky rival. A closed job counts such sources in its late reports, and past 256 MiB senders refuse more, as they do for a full shard.

**Not done.** Giving lost draws a share of the job's budget, as scores have, would leave five draws to each shard of the largest job, and so widen ordinary intervals.

**Test.** `tests/reducer/test_rollout_memory.py`, and `tests/reducer/test_late_limits.py`.
