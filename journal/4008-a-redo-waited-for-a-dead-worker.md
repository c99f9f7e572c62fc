# A redo waited for a dead worker to clean up

**Found** by an independent test of lost draws, run by a model (`third-draws-redo-beside-dead-worker-stalls`).

**How it showed.** Under `redundancy="none"`, a shard that was redone just after its worker died stood still for 65 s.

**Cause.** A stopped attempt's shard waits for its worker to confirm the stop. Only live attempts were ever given up for silence.

**Fix.** The host asks the matcher about a stopped attempt that has been silent for 5 s, as it does about a live one. It also keeps the stops by attempt. They were kept by worker, and one worker's word released a shard on which another was still cleaning up.

**Tried.** Giving up silent workers of 0.9 too. They say nothing while they clean up, and a test showed a rerun beside the stopped draw.

**Test.** `tests/scheduler/test_stops.py`.
