# A deletion looked like a loss of reports

**The problem.** A reducer that lacked a job's reports asked every holder. If they had just erased the job, it logged that no replica has a good copy.
A first fix checked the reducer's own list of deletions after the answers. That left the case where the holders hear of the deletion first.

| Option | Outcome |
|---|---|
| The donor says that the job is deleted | Not built. A donor of 0.10 would not say so |
| Log only at the second sweep | Not built. It only narrows the race again |
| **Read the ledger after the answers, before the alarm** | Chosen |

A holder erases a job only after the ledger has its deletion, so a read that begins after the holder's answer sees it. The ledger is read only when the alarm is about to be raised.
If it does not answer, the alarm waits for the next sweep, and the repair goes on.

**Test:** the last in `tests/storage/test_repair.py`.
