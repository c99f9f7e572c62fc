# Crossing fences, witnesses and zones

**The problem.** The rules of [2130](2130-a-layout-across-zones.md) and [2150](2150-fencing-an-absent-reducer.md) to 2152 were each modelled and tested with one absence. An independent check crossed them
with old disks, second absences and an operator's commands, and read the code for histories that the models leave out.

**The record.** `benchmarks/crossed_faults.py` tells seven stories on real clusters under the checker's light load, with `replace_after_s` at 4 and one seed. They had 2,855 jobs and 259,000 saved reports, and broke none of 60 rules.
Nodes waited where the manual says so, and otherwise went on. On four shared cores, health mostly returned within 12 s, and within 47 s when other clusters starved them.
Three stories ran twice, for mistakes of their own: one healed a cut too soon, and two ended with fewer than three of the clients' addresses healthy.

**Found by reading.** Both models take the list of members as given, and each bug was in how that list is learnt or counted.

- *Nobody could find a ledger whose seats had all moved.* Rebooting each member for a minute is enough for that. A node that had been away, an empty node and every command knew only the first members, and waited for good.
  Writing `cluster.json` would not help, since the operator's copy is on another machine. Now a call that goes unanswered for 0.5 s makes its store ask every node who the members are.
- *A ledger that `recover` founded had the lost one's member ids.* A disk of the lost ledger then joined as a voter with a longer log, and never served. It might also have won an election. The new ledger now has other ids.
  They are fixed, so that a repeated `recover` cannot split the founders. A second loss of every disk would reuse them.
- *A member that could not run counted as staying.* One of five with a full disk let the ledger shrink to three voters, where an entry may be on two bad disks alone.
  Two dead members and one spare still pass through three voters, since etcd takes no new member beside a dead one.
- *A member of 0.9 that was given up can return after the upgrade,* and resumes with no announcement. No witness counts while such a voter answers.
- *Not fixed:* a former member remembers the lost ledger's members, and so keeps `recover` from founding a new one. Such lists are ordered by log index, which a new ledger starts again. They need a generation.

**Two false alarms.**

- Two upgrade tests failed together, in a way that looked like the guard. Their logs showed ports 18816 and 18864, of one block. The block was unreserved between release 0.3's process and the test's own. The test now holds it throughout.
- A stalled chaos run had also broken three rules on reports' contents, and its record was gone. Cutting a clean record short at three moments broke two or three such rules each time, such as `counted_was_sent`.
  The rules take reports that were never read for none, so an heir seems to count what nobody sent. That is the likely cause, and such a violation now says what it lacked.

**Four replicas in three zones** remain a limit. Nine seeded schedules wiped the zone that had two of four slots. Each stopped and asked for an operator, and none had given a wrong answer.
No order of single steps avoids four slots. Two whole disks could suffice once all four have settled, but a zone that is merely down would still stop them.
Closing the gap takes one step from three slots to five, in which all recover from a majority of the old slots. That changes the model, `judge` and the donors, and was not built.
