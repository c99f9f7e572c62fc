# Four voters, and four replicas

**The problem.** With two of five members dead and a spare, the ledger removed both and then added the spare ([2270](2270-crossing-fences-and-zones.md)). That breaks the promise of two bad disks.
A, B and C are left, and A and B commit an entry. Both return on old copies before the spare has joined, and the entry is gone without a word. Among five voters, C would have had it.
If the spare dies first, that window stays open.

| Option | Outcome |
|---|---|
| Add the spare first, or between the removals | etcd takes no new member beside a dead one. |
| Turn off etcd's strict check of such changes | Not tried. It should allow five, four, five, four, five, but every other change of members would lose that check. |
| **Remove a member only while four able voters stay** | Chosen. Spares and learners no longer count. |

Four of the ten cases in `tests/node/test_seats.py` failed before. One of them was a learner that counted as a voter. The history above was found on paper, and not run.

**The cost.** Two members that are dead at once keep their seats, even beside spares. The ledger then needs all three others, until one returns or an operator replaces it. A ledger of three is unchanged.

**Four replicas in three zones stay open.** Single steps cannot avoid them: the count goes from three to five by ones, four slots in three zones put two in one, and the other two are no majority.
But 2270 sketches one step from three to five, so this is a bug and no true limit. It now has its line in the README and an expected failure.
