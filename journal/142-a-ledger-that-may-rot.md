# A ledger that may rot

## The problem

One flipped bit in a stopped member's `snap/db` made all three nodes serve 0.23 for 0.46. etcd checksums its log, but not its
database. Results have left the ledger, but a wrong map or list of nodes is as bad, and a flipped *key* makes one vanish.

## Options

| Option | Catches | Why not |
|---|---|---|
| A checksum in each value | values | not keys or revisions; kept as a second line |
| Parse the database before starting | values and keys | a reader for another program's format; misses revisions, and rot while it runs |
| A checksum of the file at each stop | everything at rest | there is none after a power cut |
| etcd's own corruption check | everything, later | a bad leader serves until it runs, and its alarm stops all writes |
| Always copy a joining member afresh | a joining member | not a cold start; throws a good copy away each time |
| Ask two members | everything, at once | twice the log entries |

These were weighed by reasoning; only the last was built. Each member applies a transaction to its own database, so two equal
answers are two independent ones. The ledger now takes a few writes an hour, and polls do not go through its log.

It also removed the code that followed the leader. With batching and our own HTTP/2 connection, `ledger/` lost 490 lines.
[The reasons for those](20-ledger-commit.md) ended when jobs left the ledger; their experiments are in `2ec590d`.

The cost: with one member down and one rotten, the ledger answers nothing that they differ on. So a joining member does not
insist on reading the list of nodes, or it could never break that tie.

## Versions

From etcd's changelog notes, its 3.6 announcement, and its issues 14370, 14685, 19557, 20418, 20793 and 20967. `docs/guides/deploy.md`
has the resulting table.

conda-forge has nothing after 3.4.16. We wrote a build from etcd's Go module, which would give any release on any processor, but
had no Go module proxy to try it against, and dropped it untested. Debian's package can be fetched without root, in 4 s here,
and is 3.4.23 in Debian 12: above etcd's minimum, though of an old line. Nothing after 3.4.23 was run in this round, so the rules for
3.5 and 3.6 are tested only with stand-ins.

The log's reader was C, for a ledger of 64 MB segments. It is Python now, and tells a whole record of an unknown type from a torn tail.
