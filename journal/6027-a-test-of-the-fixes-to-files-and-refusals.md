# A test of the fixes to files and refusals

An independent test of the fixes 6000 to 6023, run by a model, found these faults in them.

| Fault | Fix |
|---|---|
| A summary with other ids, or with the runs' own columns, counted as rollouts: 0.30 read as 3.00 | A file that is named like a summary is read only if it has the others' columns and tasks of its own. With their tasks it must be their means, sums or best scores, or it is refused |
| Lists of scores beside their means, an answer key and a file of metrics were refused | The same change, and only a file with all of the others' columns is refused for its cells |
| A stored metric `Correct` no longer went with a file's | A comparison matches names without their case and punctuation |
| After a second of refusals an urgent job never preempted again, since only a score cleared its count | It tries again after 10 s, or twice as long as its refusals have lasted |
| A refused job took each rare try of its team's resting rate, so the team's next job never started | Those tries go first to jobs that have not been refused. And what had started before there was a rate counted as a debt: 64 starts at 0.1 a second |
| While the ledger had no quorum, a lowered limit came back at its old size | The members' values come before those that the keeper remembers |
| A seeded list in the order of finishing gave a top-up its slow end: 0.32 for 0.5 | A job with a `from_job` shuffles a call that serves part of its shard. The worker cannot tell such a list from one in the order of its seeds, so those rollouts may show each other's scores |
| A block whose service kept refusing held its seat for ever | It is listed as lost once one rollout has been refused for 10 s |
| In a child process, `inspect.run` started samples far ahead of its one thread of saves, so a kill lost most scores | A start waits for the saves before it |

Their tests are beside those of the first fixes.
