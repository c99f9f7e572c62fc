# Workers that rested for bad shards

A test with two workers and five bad shards timed out at 90 s in a run of the whole suite. It looked like load. But the gaps between its failures grew to 26 s.

A worker's rest doubles with each failure in a row, up to 60 s. At a job's end only the bad shards' retries are left, so nothing resets it. If one worker
also met three bad shards in a row, it counts as broken and its failures are excused, so the other has to fail all 15 tries alone.

The scheduler's own rule is that only first tries are evidence about a worker, and the rest did not follow it. Now a retry's failure adds rest only in
an outage, or for a worker that counts as broken. A shard's own wait still paces its retries. A lower cap on the rest would have made outages cost more tries.

In 300 scripted runs of 2 or 3 workers, in virtual time:

| | Median | Longest | Over 60 s | Most tries of a shard |
|---|---|---|---|---|
| Before | 8 s | 229 s | 5 | 8 |
| After | 8 s | 25 s | 0 | 8 |

## Left

On a later commit, whose dealing differs, 1 of 150 runs with two workers took 156 s for another reason. One worker had failed too often to be given a shard's
last try, and the other, which was sound, was dealt nothing until the job's patience ran out. We guessed at a stale count of proven workers, and
recounting changed nothing. The likely cause is that the sound worker was past its share, and too quick to be vouched for. Letting such a worker take last
tries would weaken the rule against instant liars, so we left it. The wait is bounded by a quarter of the deadline.

A shard also got 8 tries in some runs, and the test on real workers allows 7. So that test can still fail, rarely.
