# Backups, tested as an operator would use them

Two drills followed the manual on three nodes with TLS. Six threads of one team ran jobs with two metrics, whole reports, single rollouts and redos, and recorded each answer.
Then every disk was wiped, and the backup was restored and resumed. Nothing that was confirmed before the age shown was lost, and no void report came back. Both ran before the fixes below.

| Store | Faults | Age at the end | Results compared, all with the same bytes | Jobs resumed, all right |
|---|---|---|---|---|
| SeaweedFS | The store frozen for 25 s, and the writing node killed | 13 s | 538 | 158 |
| A folder, with `every_s` 1 | The writing node frozen for 15 s, and then a writing node killed | 3 s | 421 | 132 |

## Reruns that were not marked

A restore has two marks for what may have run: a failure of the shard, and a lost draw of the rollout. Each shard got only one, which is right for our scheduler, since it adds them up.
A team's own scheduler can report either way. A whole report reads only the failure, so one job had 4 unknown draws in place of 8. A rollout that lists any loss is taken to
explain its shard's failure, so another had 3 in place of 6.

Such a job now gets both marks, if it had any single rollout. The price is a row for each missing rollout: two jobs that lacked 2.2 million took 6 s to restore and 8 s to resume, on a busy machine.

The second fault remains in two cases. A job with no single rollout in the backup most likely reports whole shards, and would pay that price for nothing. With only `max_rollouts_per_shard`,
a mark on a rollout that never exists would make its shard look short. The fix for both is a kind of failure that no listed loss explains, which needs a new field in a job's entry.

## Damage in the store

It was found only by a compaction or a restore, and a large part is seldom compacted. By the restore, the cluster's copies are gone. Now the writer reads one object back in each round, at 256 KiB/s at most,
and starts a pass daily and when it takes over. Each pass also deletes the `.partial` files of killed writers. A pass keeps no place in the store, so a new writer starts again from the newest.

The message about a damaged part gave a name without its `.v1`, and stayed after the operator had deleted the object. Both are fixed.
