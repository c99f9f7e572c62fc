# Open: a slow ledger member ends a quorum that works

**Found by** an independent test of the fixes to storage and nodes, run by a model: `server6-member-gives-way-to-nobody` and `server6-both-members-give-way`. It is new in 0.8.

**How it shows.** With flushes of 0.27 s, the member stopped at 7 of 8 restarts of a peer. If the peer then died again, the ledger stayed down until it returned. Bans got 503, and a submit still got 201.
With two slow disks, no node was healthy for 11 to 27 s.

**Cause.** The patience of [1374](1374-a-slow-member-kept-a-sound-one-out.md) is 5 s at most, and a join beside such a disk takes 6 to 15 s. A member that has stopped needs every voter to start again.

| Tried | Outcome, in one run of each script |
|---|---|
| 20 s from the start of the wait, while there is a leader | Both scripts still showed it |
| 20 s with no leader too | So they did, and in 1374's script jobs stalled for 66 and 72 s |

1374 stays, since without it every job stalled for minutes. Restarting on the trusted log, if no other member has started meanwhile, was not attempted.

**Test:** a strict xfail in `tests/known_issues/test_slow_member.py`.
