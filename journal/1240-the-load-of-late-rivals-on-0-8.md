# The recorded load of late rivals, on 0.8

This repeats the first row of [940](940-disks-in-turn-on-a-real-cluster.md) after [1230](1230-a-whole-copy-hid-a-loss.md) to [1236](1236-late-gaps-in-a-rolling-upgrade.md). It was run by a model, on one machine, with one reducer a node.
Two threads sent the same rivals of two workers to six closed jobs, and every confirmed one was read back through `from_job`, once for each worker.

| Fault | Confirmed reports | Lost |
|---|---|---|
| Each of three disks in turn: damaged, rolled back, without `archive/late/`, and wiped. Then a restore into a new cluster | 9,486 | none |
| A rolling upgrade from 0.7.0, with each node's late reports damaged as it restarts. Then two nodes lose `archive/late/` at once | 3,474 | none |
| The same from 0.6.0 | 3,474 | none |
| The first row's faults after [1246](1246-rivals-for-many-closed-jobs.md), with three workers and 32 jobs | 11,410 | none |

A worker also sent a million different rivals for 500 shards, 20,000 at a time. 180,000 were kept and the rest refused. A `from_job` then took 0.4 s, and no reducer's memory passed 205 MB.

The first row ran three times, and the table has the last, with a log line added. The first passed too. **The second failed,** before it had read anything back: a node without `archive/late/` was not healthy within 60 s.
The machine's load average was over 100, the node took some 45 s to vote, and the other two lost the ledger's quorum meanwhile. In the strike before, a node had waited 14 s for copies.
The load is the likely cause, but that is not proven. Nine more such strikes took 3.6 to 5.2 s each, and the third run showed no doubt that lasted.
