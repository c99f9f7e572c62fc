# A run of bad shards passed for an outage for ever

**Found by** an independent test of workers, run by a model: `workers-bad-shards-starve-the-rest`.

**How it showed.** One worker ran the same seven shards until the deadline.

**Cause.** Retries were dealt before new shards, and one was always due.

**Fix.** Once nothing has succeeded for 2 s, a failing worker gets a new shard first. Doing so at once made broken workers fail twice as often. A
property over random fleets then showed three more stalls, all with bad shards at a job's end. A last try waited for a proven worker that was past its
share. It went to a worker that had only ever hung. Failures were excused for ever while some worker that never took a shard looked sound. Each is
fixed in `scheduler/retries.py`.

**Test:** `tests/scheduler/test_no_stalls.py`.
