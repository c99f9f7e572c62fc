# Three attempts at open bugs of workers and `wanted`

A model built each of these, ran it once on real nodes, and dropped it. The bugs are those of [964](964-whose-worker.md) and [965](965-a-look-waited-for-one-shard.md).

| Bug | Attempt | What it mended | What it broke |
|---|---|---|---|
| A verdict keeps another team's namesake from shared jobs | While a name is convicted in one team, the scheduler calls another team's worker `name@team` | Blue's `bad` ran a job with no owner, though red's was convicted | After `ban bad` had returned, a held job closed with the reports of `bad@blue` |
| A shard with no report holds a loop that has had every shard | End the loop once the last few are overdue | With a lost shard, the loop ended after 3 s of a deadline of 40 | A sound shard of 8 s ended it as early. The caller closed the job, and 99 shards counted for 100 |
| A new loop does not wait for its retries | Wait for a failed shard until it reports or is overdue | The loop outlasts a quick retry | Every loop with a failure waited: 13 s for 4 s of work |

**The namesake.** Bans, redos and verdicts are enforced by the replicas, on the hash of a name in each stored report. A fix needs the team in every such row, and so in the stored reports of every release.
Not barring the name there would count a convicted worker's reports if its scheduler died before the redo. Either way a wrong score could count, where now only a worker idles.

**The lost shard.** Ending the loop changes no result if the shard is lost: the job closes at its deadline with the same reports. It can only lose one that is slow.

**The retry.** A failure is stored with no time, so a retry that fails as before changes nothing. A `redo` of the failed shards drops their failures, and that loop waits.

**Also open.** Over HTTP a redo comes in one answer, whatever `count` is ([1564](1564-wanted-and-small-batches.md)). A cursor inside a redo would need a new field from every caller.

**Test:** `tests/known_issues/test_workers.py` has each.
