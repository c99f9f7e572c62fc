# Holding an upgrade, edits of `reducers`, and etcd 3.6

**Problem.** The format rose seconds after the last node's restart, so nobody could watch a new release and then go back.

**The default.** Holding every upgrade would be safest for going back. But until format 8 there are no job tokens, single rollouts, zones or witnesses, and lost draws widen intervals.
An operator who forgot the last step, or a user of `clippool up`, would keep those faults for good. So an upgrade ends by itself, unless it was held.

| Where the hold could be | Verdict |
|---|---|
| A setting in `cluster.json` | One node with an old copy would end the upgrade, and ending it would take a round of restarts |
| A key of its own in the ledger | Every change of the map would need a second guard |
| A new field of the map | A node of 0.9 drops it when it changes the map |
| A run of format 7 in the map, under a name that no reducer has | Chosen. The format is already the least of the runs, and 0.9 keeps the entry |

`tests/deploy/test_held_upgrade.py` rolls the real 0.9.0 forward, back and forward under load, with TLS and an open job.

**`reducers`.** The supervisor took the number from `cluster.json`, and the reducers from the cluster. Applying an edit would need a drain of single reducers, and `cluster replace` already
changes the number safely, so an edit is refused. An empty disk knows only the edited file, so such a node first asks the ledger's nodes. If none answers, or they run 0.9, the edit is not seen.

**etcd 3.6 and 3.7 stay refused.** As in entry 935, no build could be had: Debian's unstable suite has 3.5.30, its experimental suite has none, and conda-forge has 3.4.16.
The supervisor reads etcd's log and database to decide whether a member may vote, so accepting a release that was never run could lose committed writes.
