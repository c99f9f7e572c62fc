# A copy of a disk from between the two fences

**Found** by an independent test of the replicas, run by a model: `replicas-copy-after-fence-waits`. C is silent. B reboots on a copy of its disk from after the reducers fenced C, but from before the ledger removed it, 15 s later. B waits for C.

**B's etcd may not start.** Its log still has C as a voter. In one history, C is dead. In the other, C runs behind a cut link, with a log as long as B's, and the link to B heals as B starts.
B and C then elect C, and overwrite what A and B had committed since. A and B hold the same bytes in both. `ANY_LOG_KNOWS_THE_FENCE` in `proofs/ledger.pml` is that loss.

| Option | Outcome |
|---|---|
| Start B empty | It keeps its id, so C can fill its log. A new id needs a quorum. |
| Have B's gate refuse C | B's etcd dials C itself. |
| Remove the member at the first fence | Closes the gap. But a node that is away for 30 to 45 s could then not stand in for one that dies meanwhile, which is far likelier. |
| Have B's supervisor append A's entries to its log | Should be safe. Not built: it means writing etcd's files. |

So it stayed open, until [4103](4103-catching-up-from-one-member.md).
