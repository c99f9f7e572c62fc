# Three faults of the upgrade from 0.3

Each has a test with the real 0.3, which fails on 0.4.0.

## Deadlines ran while the upgrade waited

A reducer imports open jobs with their ages, and then waits for the others to copy theirs. The clock ran from the import. With one
node down for longer than a deadline, every job was `incomplete` as soon as the cluster served.

The migration now keeps each age, and sets the clocks when it ends. Remembering the age at the import was not enough: a reducer
that restarts while it waits does not import again, but replays its log. It takes those ages as of its own start. The test
restarts one waiting node for that reason.

## A 0.3 node answered between its crashes

It opened its port, and only then read the key that ends it. Meanwhile it found no job in the ledger, and said so.

| Option | Why not |
|---|---|
| Raise the version in `known.json` | 0.3 takes an unreadable file for a lost one, and writes it again |
| Raise the version in `cluster.json` | It is the operator's file, is copied about, and 0.4 must read it during a rollback |
| Leave an `archive.db` of a later version | 0.3 opens it lazily, after it listens |
| Make `log` a plain file | The old log must stay until every reducer has copied from it |

0.3 takes the name of each `log/*.log` for a number before it opens a port. So the migration leaves an empty file there whose name
is the message. A node that was given up before it ever ran the new release has no such file, nor does an empty disk. Nothing that
the cluster holds is read early enough to stop those, and the manual says so.

## A node removed after a rollback was waited for

The first start of a new node writes the partition map. After a rollback, 0.3's `remove` changed the membership and not the map.
Now, before the migration begins, a map in which nobody has claimed a slot is planned again if it names a reducer that is no member.
It is not planned again for an added node: `add` can run while others already copy, and the mover handles that later.
