# Costly looks, and a batch of unknown jobs, held the event loop

**Found by** an independent test of overload, run by a model, as leads.

**How it showed.** The looks of a job with 1,000 groups and 16 metrics took 0.6 s of a replica's loop. One batch of reports for 50,000 jobs that did not exist
stopped other jobs for 1.0 s, on a busy machine. The first report of it had 5 s.

**Cause.** Every look was pooled on the loop. Each replica asked both others about every unknown job, which was over half of that batch's work.

**Fix.** Looks that would take over 10 ms are pooled in a thread. That only says when to ask again: a goal that seems met, and a sealed job, are still read
from the table as it is, which pools only the looks that changed meanwhile. A replica pulls at most 500 jobs at a time, those that it knows first.
Fingerprints bring the rest.

The batch still stopped other jobs for 0.7 s, until [1032](1032-long-steps-at-the-limits.md).

**Test:** `tests/reducer/test_no_long_stalls.py`.
