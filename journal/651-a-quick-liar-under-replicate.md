# Under `replicate`, a quick liar won every shard and was never convicted

**Found by** an independent test of workers, run by a model: `workers-replicate-hides-fast-liar`.

**How it showed.** One worker of three scored zeros 3.75 times quicker, and won 150 of 150 shards. Nobody was named.

**Cause.** A report was charged to the worker that was dealt its shard first, and the losers were stopped. So everyone seemed to score zero.

**Fix.** The first attempt runs on after it has lost, also past the job's close, and is tested on its own score. It gets 8 typical shard times. Copies
are not tested, since a late copy tends to be of a long shard. So a worker takes a new shard after a few copies in a row, and whenever it has won
under half of its share. The first rule alone left too few scores for a conviction. Leaving out only copies that could not win failed on real workers,
where two sound ones copied each other. In virtual time, with three workers and 30 seeds at each speed, a liar 1 to 5 times as quick was convicted
within 100 shards, and one 7 times as quick within 166. The cost is the losers' remaining rollouts.

**Test:** `tests/scheduler/test_own_scores.py`.
