# Failures in a named spool

**Problem.** A named spool dropped calls of `fail`. If the program died first, another's rerun of that shard counted as a first draw, and the interval was too narrow.

| Option | Verdict |
|---|---|
| A new kind of entry in the segments | Not built. Segments are deleted by a position that counts reports. Failures are answered apart from those, so every rule for trimming would need a second count |
| **A small synced file for each failure, deleted when it is answered** | Chosen. The segments' format stays as it is, so earlier spools open unchanged. It takes two syncs a call, and failures are rare beside reports |

Keeping them was not enough, since a report can overtake a failure and close the job.

- The next reporter gives its own reports of those shards the next attempt.
- Reports that were left in the folder wait until their job's failures are answered. Other jobs' do not wait. Raising their attempts instead would make a rival of any that had been saved already.

The files take no lock, so a new reporter also learns of a running one's unsent failures. It sends them with generation 0, as in journal 1881.
One that a bad token could not send stays, and `clippool resend` names it. One for a job that never appears is logged and deleted, so `--to` does not move it.
