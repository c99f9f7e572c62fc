# etcd 3.6 and 3.7, by their source

**The problem.** etcd released 3.5.37 and 3.7.5 on one day in December 2026, and maintains 3.6 too. Its last 3.4 was in June. A node refused to begin a ledger on 3.6 or 3.7 ([935](935-etcd-3-5-was-never-run.md)).

**What can be run.** conda-forge still stops at 3.4.16. Debian has 3.4.23, 3.5.16 and 3.5.30, and nothing later in its backports or experimental suite. So **3.6 and 3.7 were read, not run.**

| What a node uses | In 3.6.18 and 3.7.5 |
|---|---|
| 26 flags | All exist, and none is deprecated. `--snapshot-count` was, until 3.6.8. We pass none of the `--experimental-*` ones, which 3.7 removed |
| The gRPC calls | `rpc.proto` has lost no field and no call since 3.5.30 |
| Unix sockets, `member/wal`, `member/snap/db`, the key `clusterVersion`, the text of `--version` | The same |
| The log | The same five types of record, with the same fields. 3.7 has another protobuf library, but still sets each record's type and CRC, and pads frames as before |
| A member serves only once it is ready, a learner answers `Status`, and there is one learner at most | The same |
| A transaction with a deletion goes through the log, and a follower saves before it sends | The same in 3.7.5. Not read in 3.6 |

So nothing had to be replaced. The upgrade notes and changelogs gave these rules, which a node now enforces.

- One series at a time. 3.6 needs every member on 3.5.26, and 3.7 needs 3.6.11. A node knows what its own member last ran, and what the others run when it joins them.
- No ledger begins on 3.6 before 3.6.11, which could not add a member while another was down. 3.6.4 mended the replay of a learner's promotion. A node does both.
- None begins on 3.7 before 3.7.4, which could panic on old entries of the log.

| Option | Outcome |
|---|---|
| Keep refusing them | An operator would be left with only the oldest maintained series |
| Accept them behind a setting | Putting one on `PATH` is already the operator's choice |
| **Accept them, and say in the manual what was not run** | Chosen. A record of an unknown type still stops a member, and is never cut off as torn |

**Run on 3.5.30:** `tests/ledger`, `tests/node`, `tests/promises/test_ledger.py` and `tests/security/test_certificates.py`, three at a time on three overloaded cores. 286 passed, one was skipped and 8 failed.
Four met a stand-in operator that had no ledger, whatever the etcd. The other four ran out of time, or took a slow node for dead. All 8 passed one at a time, with the stand-in mended.
A cluster with TLS also rolled from 3.4.23 to 3.5.16 and 3.5.30 under load, with a disk wiped in each round, and then lost power. All 116 jobs were final.

**Tests:** `tests/node/test_etcd_versions.py`, in which stand-ins give the later versions.
