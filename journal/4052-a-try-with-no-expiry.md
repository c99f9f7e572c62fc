# A try with no expiry acted late

Left open by entry 3653, from an independent test of the guards, run by a model: `guards-stale-share-undoes-unshare`. It concerns only clients that send no `Clippool-Expires`, behind a proxy that passes on no hang-up.

**What is fixed: the try waits at a paused node.** The kernel tells when a request arrived. If the node has stood still for over a second since then, it answers 503 to a change that could undo a later one. So a pause cannot make a try act late if its caller's time-out was over a second.

Pauses of over half a second add up ([4424](4424-brief-pauses-were-no-standstill.md)).

A fixed lease from arrival was rejected, since a change that always takes longer, as on a slow ledger, could never succeed.

**Cost.** Such a call gets 503 after a pause even if its caller still waits, and must be repeated.

**What cannot be fixed: the try waits at the proxy.**

| | First history | Second history |
|---|---|---|
| 1 | A client sends `share`, and the proxy holds it | Nothing |
| 2 | The client times out. It repeats the call elsewhere, and that succeeds | The client calls `share`, and that succeeds |
| 3 | It calls `unshare` | The same |
| 4 | The proxy sends the held bytes on an open connection | The client calls `share` again, through the proxy |

Every node gets the same bytes at the same times. The last call must do nothing in the first history, and must act in the second. With `over_quota` or a refused `delete` in step 2, and the lifted quota or a `cancel` in step 3, it is the same.

So the client has to mark its tries. A nonce tells these two histories apart for a change that succeeded. It cannot for a call whose only try timed out, of which no node has heard. Storing refusals under their nonces would cover some more cases, but any token could then fill the ledger, and a client that can send a nonce can send an expiry, which covers all.

**Tests.** `tests/faults/test_held_back_tries.py`. The rest is in `tests/known_issues/test_calls.py`.
