# A slow ledger member ended a quorum that worked

**Found by** an independent test of the fixes to storage and nodes, run by a model: `server6-member-gives-way-to-nobody` and `server6-both-members-give-way`. It is new in 0.8.

**How it shows.** With flushes of 0.27 s, the member stopped at 7 of 8 restarts of a peer. If the peer then died again, the ledger stayed down until it returned. Bans got 503, and a submit still got 201.
With two slow disks, no node was healthy for 11 to 27 s.

**Cause.** The patience of [1374](1374-a-slow-member-kept-a-sound-one-out.md) is 5 s at most, and a join beside such a disk takes 6 to 15 s. A member that has stopped needs every voter to start again.

| Tried | Outcome, in one run of each script |
|---|---|
| 20 s from the start of the wait, while there is a leader | Both scripts still showed it |
| 20 s with no leader too | So they did, and in 1374's script jobs stalled for 66 and 72 s |

**Fix.** A member gives way only while there is no leader. With one, the join is patient, where its calls used to time out:

1. It asks the leader to commit an entry, and waits for as long as that term lasts, up to 25 s.
2. It asks the leader to hand over, and waits only until that term has ended. The election may need the joining member's vote.

The second step used to wait for the next leader. That is needed only if the commit may have left out a running voter, which could be a candidate with a vote that the joining member has forgotten.
With three voters the commit shows both others in the leader's term, so there is no such candidate. With a spare voter, the join waits as before.

| Case, 6 restarts each, on a busy machine | Seconds until a job ran | Gave way |
|---|---|---|
| A flush takes 0.3 s | 4 to 6 | 0 |
| 0.4 s | 3 to 26 | 1 |
| 0.8 s | 3 to 10 | 0 |
| Two disks at 0.27 s | 10 to 13 | 0 |
| 0.27 s, and the peer dies again: until a ban was stored | 4 to 11 | 0 |

A first version kept the short time-outs for the commit. It stalled for 32 s at 0.4 s, and for 71 s at 0.8 s.

**Still open.** An empty disk may not vote before it has caught up, so it needs a leader of the other two. If one of those takes longer to sync than the election time-out, none may last.
With flushes of 0.5 s, two of three empty disks joined in 13 s or less, and the third had not after 90 s. An xfail in `tests/known_issues/test_slow_member.py` has it.

**Tests:** `tests/node/test_slow_join.py`, and the last two in `tests/node/test_guard.py`.
