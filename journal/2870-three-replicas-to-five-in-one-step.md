# Three replicas to five, and back, in one step

**The problem.** Slots were added and dropped one at a time, so a partition passed through four, and one of three zones then held two ([2651](2651-four-voters-and-four-replicas.md)).
That zone's loss stopped the partition. On the way down it could also lose data: a write on slots a1, a2 and b2 was left on zone a alone as soon as b2 was dropped, since b2 forgot its open jobs at once.

| Option | Outcome |
|---|---|
| Keep four, and let two whole disks recover | Not built. A zone that is only down still stops the partition |
| Have the two leavers abstain, and then drop them | Not built. Every write then needs all three others, so any zone stops it |
| Joint quorums for votes, as in Raft | Not needed. Epochs already end the old set's votes, so only recovery has to look at both sets |
| **Add or drop a pair, and change only who may vote again** | Chosen, with zones, from format 9 |

**Up.** The three old slots vote on. Any three of the five are either those, or include a newcomer that has recovered. Two rules changed:

- A newcomer whose process has run since it got its added slot counts as a sure disk. With two sure others, it has a majority of the five, and of the old three or else a newcomer that had one.
  Without this, the second newcomer waited for good once the first one's zone was lost.
- Nobody waits for a blank added slot, which has no history. Two of them would have waited for each other after a power loss.

**Down.** The three that stay name the two that left, which keep their data until two of the three are settled. `judge` runs on the three and on the five, and gives the worse verdict.

**A wrong guess.** At first any slot that could not vote could be dropped. In 2 of 60 schedules a pair was added, dropped again before it had recovered, and a zone was wiped. Two blank disks then counted as lost, and an operator was asked for.
Counting a blank newcomer as whole for others is unsafe on the way up, where it would hide the loss of two of the old three. So an unsettled slot is dropped only once it is given up.

**Another.** One of an unsettled pair could at first be replaced whenever neither could vote. In 1 of 60 schedules with zones, the other then restarted and a zone was wiped. Each of the two blank newcomers
needed the other for a majority, and an operator was asked for. That too now waits until the other is given up, as does a step beside renewed slots that will never settle.

**The model broke once,** for a drop with a restart. A replica kept copies that it had made before the dropped pair was let go, and was then judged by the three alone.
The code judges each recovery by the slots with which it began, so the model now does too, and has the first form as a planted bug. It then holds, in 91 million states.
It also holds for a pair that is added and dropped again (47 million), and for one that is added and moved (6 million). The whole search of a drop, with prepares, was not run.

**Checks.** Spin holds for a decision and then either step (12,780 and 358,109 states), and for the step up with a restart on any disk (68 million, 7 minutes). It finds both planted bugs of the step down.
A third, which trusted a newcomer after a restart, was not found in the instance with the decision first, and was left out.
`python -m tests.seeded --resizing` fails zones just after these steps, with writes on bare quorums. `tests/node/test_zones.py` wipes a zone during each change on real nodes.

**What is left.** The ledger still passes through four members, since etcd changes one at a time. That stops no job, and is in `docs/limits.md`.
