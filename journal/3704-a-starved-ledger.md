# A starved ledger never started

**Found** by an independent test of the listed bugs, run by a model: `listed-K21-starved-ledger-never-restarts`. Four of five members rebooted onto one core beside twelve busy processes, and had no quorum after two minutes.

**Causes.** A start needs every answer in one poll, and each had 1.5 s, a handshake included. Behind that was a second cause. A profile of one supervisor showed 35 turns of its loop and 369 new connections in 40 s.
Handshakes ended after their callers had given up, and each caller tried again at once. The members' own messages pass through that loop.

**Fix.** Polls keep their connections, and a late answer gives its node longer for the next. A node that is off or paused never answers, and so costs no more than before.
A search for the ledger uses the connections that it has, a connection has 5 s in place of 2, and a slow start is polled less often.

| With | The job was served after |
|---|---|
| The polls' fix alone | Not within 120 s, though the members started in 3 s |
| That, and `ledger_election_ms` of 3,000 | Not within 120 s |
| That, with fewer searches' connections and polls | 112 s, with a profiler on one node |
| All of it | 85 s. The ledger served after 14 s, and the reducers took 48 s to load |

Each is one run, on a busy machine.

**The cost.** After a link that dropped packets heals, a connection to the ledger may take about a second longer to return. That was not measured.

**Tests.** `tests/node/test_stuck_ledger.py`.
