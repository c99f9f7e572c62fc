# Witnesses among five members

**The problem.** With two of the ledger's five members down, a third's restart waited for them, and so did its reducers. [2151](2151-a-witness-off-the-disk.md) had turned witnesses off there.
While a stream is down, etcd posts its messages straight to the peer, past its own gate. So a witness can miss an entry that its member acknowledged, and the other two that have it may be the two that are down.

| Option | Outcome |
|---|---|
| Trust the witness anyway | Loses an entry (`DIRECT_POSTS_PASS` in `proofs/members.pml`). |
| Trust it only after a clean stop | Not built. It is safe, but a crash would still wait. |
| Confirm each write with three members | Not built. A client does not know who the voters are, and reads ask only two. |
| Send etcd's own calls through a proxy | Not built. Go uses no proxy for loopback addresses, so local clusters would not have it. |
| Refuse the posts | Not built. A member with an old log has no stream to a leader that joined since. |
| **The receiver's gate holds a post until the sender's supervisor has noted its log** | Chosen, for ledgers of four or more. |

The supervisor also says for how long its etcd has run, so that a post from before a restart is dropped. A witness counts only from format 10, and once every voter is known to hold posts.
A node that was given up may return on an earlier release, so the format alone is not enough.

**Confirming a start needs more among five,** since a join need not reach everyone, and two members may return to machines that they had left. The model has a planted bug for each rule:

- Three running members hear of a join, and two confirm a start (`JOIN_UNANNOUNCED`, `ONE_CONFIRMS`).
- A stopped member confirms only if its own start is confirmed (`ANYONE_CONFIRMS`).
- A member that starts with no witness forgets the others' starts (`OLD_STARTS_KEPT`).
- The model broke the first design, which had only those. B answers a resume from a new machine, and returns to the old one, whose witness nobody could withdraw.
  So a resume makes everyone forget the others' starts too (`RESUME_SPARES_STARTS`).

It then holds, in 99,125 states with old disks and 5.6 million with machines. At first it missed `ANYONE_CONFIRMS`, since no member could join before the commit. The model has one entry, and no change of members. The rule that all four voters know of a large ledger before a fifth is promoted is argued, not modelled.

**Measured** on five nodes with two off, sharing two cores with other tests. After each of three kills and three stops, the ledger committed 3.8 to 6.2 s after the node was launched, and all were healthy in 8.3 to 11.0 s.
The gates asked 106 times in that run, and got no answer 24 times.

**Under starvation.** `test_five_members_outlast_two_bad_disks` failed once, on two cores that another test's cluster shared. The running members' supervisors stopped answering in time.
A post was then dropped after 1.5 s, which costs two more handshakes, so it is now held for up to 20 s. That this was the cause is not shown. With two such clusters on two cores, none of four
runs finished, against one of four before this work. Alone, that cold start took 14.2 and 15.6 s, against 12.3 s.

**The cost.** A stopping supervisor no longer answers, so a leader's last handover by post is dropped, and the others elect one after a time-out. A link on which only one side can dial now counts as cut one way. A ledger of three is unchanged.

**A reboot still waits, and is now in `docs/limits.md`.** D and E are down, and A reboots. In one history D and E never returned. In the other they returned while B and C were cut off, committed an entry with A,
and went down again, and A is on a copy of its disk from before that. A, B and C hold the same bytes in both. So no rule lets A start, as long as A, D and E may commit.

That is a choice. A fence would allow the reboot, and forbid A, D and E instead, as in a ledger of three. Removing both is [unsafe](2651-four-voters-and-four-replicas.md). Removing one leaves four voters,
of which every quorum has B or C. That looks enough for one reboot beside two members that kept running, but was neither modelled nor built.

So it is a known issue, and no true limit. Its expected failure is in `tests/known_issues/test_nodes.py`.
