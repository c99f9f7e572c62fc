# A sound load is thrown away after a minute

**Found by** an independent test of the fixes to loads (journal 6500 onwards), run by a model (`worker-slow-load-killed`). It is open.

**How it showed.** The only worker's first load took 80 s. It was killed at 65 s and begun again, so a job with a deadline of 125 s ended incomplete. It showed once with new nodes and once with 0.16's, and not with a load of 40 s. 0.16's worker was final after 80 s.

**Promise.** None outright: docs/guides/fleet.md allows another try after "a minute and ten times as long as usual". A first load has no usual time, so a large model pays this.

**Cause, by reading.** The leader takes the grants back, and `end_unwanted_loads` kills the process 2 s later.

**Fix.** [6516](6516-a-near-deadline-killed-a-sound-load.md) has the fix and its test.
