# One loop for the ledger's members

**Found** by independent tests of changes of nodes and of the listed bugs, run by a model: `listed-K23-two-dead-members-keep-seats`, and the causes of [3523](3523-interrupted-zones-kept-a-voter.md) and [3524](3524-drained-seat-never-refilled.md).

**Cause.** Three commands and the leader each had steps of their own, and only a running command knew where they led. And etcd adds no member beside a dead one, so two dead members of five kept their seats ([2651](2651-four-voters-and-four-replicas.md)).

**Fix.** A command stores the wanted members with its first step. `node/seating.py` gives the next step from what is stored, and the leader's supervisor takes it, as does any command that waits. Replicas keep their number until the move has ended.
etcd's strict check is off, and `seating` checks each removal. Two dead members so leave by five, four, five, four and five voters. `GET /v1/cluster` gives etcd's own voters.

`proofs/seats.pml` came first. It broke two simpler designs:

| Design | Outcome |
|---|---|
| Each actor checks, and then removes | etcd has no compare-and-swap for members. Two actors remove one each, and three voters are left (`REMOVALS_OVERLAP`). |
| A voter's removal is stored first, but not a learner's | The learner is promoted while its remover pauses (`LEARNER_LEAVES_UNRECORDED`). |
| **Every removal is stored first, and no other voter leaves until it has ended** | Holds, in 258,926 states. |

A fifth voter was promoted only once all four knew that the ledger is large, which a dead one cannot say. Four voters whose ids were all in a ledger of five have known it since, so they are not asked. That rule is argued, not modelled.

**Also mended by this,** all only read before: a live member left although its successor had died as a learner; a member or learner that was given up kept its seat; and four members were accepted with two in one zone.
`recover --without` refused the name of a node that had just been removed, though the ledger waited for it after a power cut.

**A flaky test.** `test_one_that_is_interrupted_and_run_again` once got "unhealthy cluster" for 90 s. Only etcd's strict check gives that answer to the adding of a member, when its leader counts any voter as not connected.
We think that a dropped post left a voter marked so, as etcd clears the mark only at a new stream or post. That was not reproduced, and the check is gone.

**The cost.** Until an upgrade to 0.14 has ended, nothing new is stored, so an interrupted command must be run again.

**Tests.** `tests/node/test_seats.py` and `tests/node/test_removing_in_zones.py`.

**After the fix,** an independent test of it, run by a model, gave zones to a cluster during an upgrade, with all three members in one zone (`again-ledger-zones-in-upgrade-grow-ledger`). The move passed through five marks, which the command then took for the wish. A move of three now has at most four.
