# A late failure was dropped beside one lost draw

Found by an independent test of the record of calls, run by a model: `record-late-failure-dropped-beside-one-loss`.

**How it showed.** One of a shard's twenty rollouts listed a lost draw, and the shard's failure came after the close. It was not called late, and the `from_job` had 5 stand-ins where it needed 100.

**Cause.** The flag `redrawn` was taken to cover its whole shard. One rollout is enough to set it.

**Fix.** The failure is late if any rollout of that shard counted as a first draw without saying so.

**Not chosen.** Keeping every such failure. A reporter would then warn of those whose reruns had all been counted as reruns.

**Cost.** A failure of a redrawn shard in a closed job that takes single rollouts waits for a read of that job's rows.

**Test.** `tests/reducer/test_late_failures.py`.
