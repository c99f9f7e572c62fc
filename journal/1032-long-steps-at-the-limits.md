# Long steps at the manual's limits

**Found by** a model, which ran each limit of the manual at its size, with a node restarting, beside small jobs sent by plain HTTP. A sampler named each step of a loop over 0.15 s.
Every figure is from one run, on 32 cores under a load average of 60 to 200, so it overstates. The pause is the slowest `/healthz` of a node.

| How it showed | Cause | Fix | Pause before and after |
|---|---|---|---|
| A batch for 50,000 unknown jobs ([859](859-looks-and-unknown-jobs-held-the-loop.md)) | It was parsed in one step, and judged in another | A body over 256 KiB is parsed in a thread. A request that names over 1,000 jobs goes in parts, one at a time, with its stamps set on arrival | 0.71 and 0.09 s |
| The first late report of a job with 500,000 redone ranges ([862](862-scattered-redos-weighed-on-every-message.md)) | Its outline made an object of each range | numpy reads the ranges from the JSON | 1.14 and 0.52 s |
| A restart beside 1,000,000 reports with 16 metrics took 25 s | Comparing one slice walked all 405, and a page did not count its bitmaps | It reads only that slice, and they count. The restart took 15 s | 0.35 and 0.13 s |
| Under 25,000 open jobs stalled each reducer several times a second, and admission nearly stopped | Fingerprints and ages of all open jobs were made in one step, every 2 and 5 s | Sweeps take 500 jobs, and rest. A listing yields, and a page of recovery sorts keys with numpy | |
| While 424 MB of one job's reports waited for the archive, 8 small jobs got 429 for "disk speed" | The limit of 128 MiB counted them | The largest waiting job is left out | |
| 49,900 waits on one job ended together, and stopped its reducer for 8 s | Each read the job's status from a quorum | Waits that end together share a read | 8.2 and 0.44 s |

A reducer still visits every open job when an epoch begins: 1.0 s for 47,000. `max_open_jobs` alone let one reducer take 1,000,000, so each now refuses new jobs past 25,000 of its own.
We tried 50,000 first, and a restarted node twice failed to recover within 90 s.

The same run logged a write to a peer's closed TLS connection, which dropped that turn's frames to the other peers too. Each write now fails alone. That has no test.

**Memory in a long hold** ([431](431-growth-and-the-last-surges.md)) has a bound. In the seeded world we counted every container that a reducer's protocol holds, after 300 jobs and after 600.
Only the outlines and the cache of closed jobs grew, and with their limits lowered, nothing did. Those limits are 48 and 8 MB, and at 615 jobs a second the outlines take minutes to fill, which fits the growth of 71 MB.
The archive's index, which that count did not reach, adds 16 to 64 bytes for each stored job. The hold itself was not run again.

**Tests:** `tests/reducer/test_wide_batches.py`, `test_many_open_jobs.py` and `test_large_jobs.py`. The outline's speed and the shared waits have none of their own. [864](864-open-bugs-of-bounds.md) has what is left.
