# A hang-up can be held back too

Found by an independent test of the guards, run by a model: `guards-stale-share-undoes-unshare`.

**How it showed.** Behind a proxy that keeps a first try and never passes the hang-up on, that try still acted after the fix of entry 3260.

**Cause.** A node took the acknowledgements of the caller's side of a connection as proof that the caller still waited.

**Fix.** Each change already reads its state, then checks on its caller, and then writes only if that state stands. The check is now a question that the SDK itself answers, so no delay can fake it. If the SDK has told one try to go ahead and another is refused, it asks again before it reports the refusal.

A kept nonce alone would not cover a call that was refused or timed out, since nothing of it is stored. A version would need a new field in five kinds of record.

| Call | What stops a late try |
|---|---|
| `share`, `unshare`, labels, `delete`, `cancel`, `redo`, a deadline, a quota, limits, `ban`, `clear`, a submit under a quota | The question |
| `close`, a failure, a report | Its generation |
| Any other submit | A 429 is stored, and fences it |
| Making job tokens | It changes nothing |
| `clippool cluster` | Not examined |

Plain HTTP has no way to ask. So a job's shares and labels, and a team's quota, also keep the nonces of their last 16 changes, and the SDK sends a `delete` only for a job that it has seen closed. For a call that timed out, or a submit that was over quota, a proxy must still pass the hang-up on.

**Cost.** One round trip to the caller for each such change, which was not measured.

**Test.** `tests/faults/test_held_back_tries.py`.
