# If every slot hung in its first shard, nothing was stopped

**Found by** an independent test of workers, run by a model: `known-K31-small-fleet-stalls --first-hang`.

**How it showed.** Two workers each hung once. 1.5 s of work ended incomplete.

**Cause.** With no finished shard there was no limit.

**Fix** (`scheduler/hangs.py`). When no attempt has had a score for a minute, or less under a short deadline, the youngest is restarted. A second
follows on another worker, if the two lose under a twentieth of the deadline. Further ones come only when shards that long could not finish the job
anyway. If a fresh attempt then finishes in under half of the time lost, the rest are restarted. A restart is no failure.

That fix [ended sound jobs, and was narrowed](971-restarts-ended-sound-jobs.md). The paragraph above and the next one describe its first form.

**Cost.** A sound job whose shards give no score for over a minute loses up to two attempts, and up to a twentieth of its deadline: 3 minutes of
an hour. Under a deadline of 200 s it is 10 s, or a tenth. A job that needed that last part loses those shards. One that cannot finish in
any case loses up to two shard times on a few slots.

**Also fixed.** The restart staggers a job's waves, which showed that `hedge` took any function that gives its scores at the end for a laggard.
Its backups went ahead of undealt shards, and two waves took the time of three. An attempt now lags only past the longest pause of a finished one.

**Test:** `tests/scheduler/test_hangs.py`.
