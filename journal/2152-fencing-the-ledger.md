# Fencing the ledger

**The problem.** A reducer needs the ledger to claim its slots. With member C down, a rebooted member A waited for it, so [fencing reducers](2150-fencing-an-absent-reducer.md) alone gains nothing on three nodes.

| Option | Outcome |
|---|---|
| Keep C a voter, and shut it out at the survivors' gates | Dropped. etcd dials its peers itself, so only C's own gate could stop that. |
| Replace C with a voter that never starts, to keep the quorum's size | Not built. It would let a ledger of five fence two members. |
| **Remove C from etcd** | Chosen. The guard already handled two voters, and a removed member already came back as a learner. |

**Removal alone is unsafe.** `proofs/ledger.pml` has a planted bug for each of these:

- A copy of A from before the removal still takes C for a voter. If C was only cut off, the two elect a leader. So such a log must hear from C. Beside a working quorum, it rejoins with a new id.
- The first rule excused the longest log from that. The model broke it in 12 steps: A commits with C before it has applied the removal, and goes back to a copy that ends at the removal.
- C may have become a voter again without B's supervisor knowing. So a learner must answer too, and is promoted only once a quorum of supervisors has stored that it exists.

With these it holds, in 13.8 million states.

**The cost cannot be avoided.** While two members are left, C cannot stand in for either. `docs/limits.md` has the two histories. So the ledger fences 15 s after the reducers do.
After a cut of 35 s, jobs went on in 2.1 to 4.7 s when the cut healed as another node died. After one of 60 s, they waited for that node.

**Five members** never stay below four, since two disks may be bad. Two dead ones with no spare are therefore not removed. That is a known issue.

**Two stalls in the first version,** both with two voters and C back. An empty A counted C's log as part of a quorum, and waited for good. The chaos fault `wipe-beside-fenced` hit that.
An A with a corrupt database could be mended only by a join, which needs a quorum without it. It now starts empty.

**Founding.** Three empty members used to found a ledger beside nodes that had data. Asking a majority of the nodes would still allow that while the others are down. So founding needs every node's answer,
and `recover` overrides it.
