# A million links, and 100,000 failures

**Problem.** [3052](3052-three-pauses-of-the-largest-jobs.md) left pauses of 0.1 to 0.3 s, and had no benchmark for the two worst. `benchmarks/pauses.py` now has `uris` and `failures`.
A timer sampled every thread's stack during each stall of the loop. Three nodes shared four cores of a busy machine. † marks a run with that sampler.

| Longest pause, ms | Before | After |
|---|---|---|
| Reporting a million rollouts with a `uri` each | 170†, 161 | 105, 99† |
| Closing that job | 233†, 192 | 93, 86† |
| The status of a job with 100,000 failures | 332† | 219†, 125 |
| Closing that job | 93† | 209† (before the last change below), 97 |
| 500,000 ranges: closing, and then a late report | 40†, 84† | Not changed |

| Step | Took, ms | Change |
|---|---|---|
| A dict of sources passed 699,000 keys and was rehashed: the reducer's, the snapshot's, and the archive's | 120 to 216 | Past 100,000, keys go to 64 more dicts (`many_sources.py`) |
| A snapshot sorted all its keys at once | 70 to 110 | It sorts them by ranges of the hash |
| Pruning copied a column with its empty cells | 60 to 68 | It reads only full ones, in about 25 ms. It also yields after its sort, which was added after the runs above |
| The collector visited each decoded failure | Up to 100 | Failures are not tracked |
| Each read sorted the failures again | 27 to 42 | They stay in order until one changes |
| A promise's failures were each merged with their equal | 123 | Equal ones are passed over |

**What it costs.** A look-up in the larger mapping runs in Python. So the job with a million links closes in 7.0 and 7.1 s, against 4.7 and 6.1.

**What failed.** The first version moved the 100,000 keys into the new dicts, which took 90 to 130 ms, and listed all keys for pruning at once, which took 233. Any pass over cold objects costs 0.2 to 0.6 µs each.

**Left.** A job's failures and its result each travel as one value of up to 9 MB, which takes 50 to 70 ms to encode or decode. Slicing them would change how they are voted on, so the README still lists this pause.
