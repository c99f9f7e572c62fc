# A worker that looped on a closed job used up memory and disk

**Found by** an independent test of the fixes to storage, run by a model ([933](933-late-rivals-in-one-frame.md)), and left open in [938](938-open-bugs-of-late-reports.md).

**Cause.** Late reports were appended unread, so nothing knew a repeat, or how many a job had.

**Fix.** The archive remembers the hashes of the chains that grow, in 48 MB, and reads a chain that it has forgotten. A repeat is stored only if its stamp is earlier.
Past 100,000 rivals, each shard with four late reports is full. Replicas never refuse: they name the full shards in their answer, and the reducer that took the request
refuses later ones before it sends them. So replicas need not agree, and none keeps a refused report. The answer's new field needs no format, since a sender that ignores it just refuses nothing.

**Limits.** What arrives before the archive has counted is kept, which [1504](1504-a-loop-outran-the-limit.md) bounds. So is one more batch from each reducer that has yet to hear of it. A resend for a full shard is refused too.

**Cost.** Archiving took 31 µs of CPU for each job in a batch, where it took 9 (2,000 jobs with two rows each, one run on a busy machine).

**Dropped:** a vote of "full", which one replica could contradict by keeping the report. Also keeping each shard's best few, which drops confirmed reports.

**Tests:** `tests/reducer/test_late_limits.py`.
