# A request acted after its caller had given up

**Found by** an independent test of the clients, run by a model ([502](502-a-close-came-back-from-the-client.md)). Release 0.6.0 mended only calls that name a generation, a request or a nonce.

**How it showed.** A node was paused with a plain HTTP request in its socket. The caller timed out, repeated the call elsewhere, and went on. When the node resumed, a `close` or a
failure crossed a redo, a `redo` voided the reruns, a `ban` or `clear` undid the other, and a `cancel` ended a job that was submitted later.

**Cause.** The node served whatever it read, for the state at that time.

**Fix.** It learns the state that the call is for, then confirms that the caller still waits, and acts only on that state (`model/presence.py`).

| Call | What fences it |
|---|---|
| `close`, a failure | The generation |
| `redo` | A request id made of its shards, its workers, and how many such redos the job has had |
| `ban`, `clear` | The ledger's revision of the ruling. If that has changed, it confirms again |
| A submit | Its stamp ([903](903-a-429-outlasts-a-second-fault.md)) |
| `cancel` | Nothing more, since it is final |

A look at the socket is enough after a pause. Over a link that lost packets, the request can arrive before the hang-up. So the node sends the first byte of its answer, which is
the same for every status, and waits for TCP to acknowledge it: a closed socket resets the connection instead. `100 Continue` was rejected, since nginx speaks HTTP/1.0 to its upstream.
A client that shuts down only its sending half counts as gone. Tokens are changed in the ledger by the command line, so no request for one waits at a node.

A report is dropped too if its sender has hung up when it is read, on every path. Its repeat may have been refused as `unknown_job`, or have lost to a rival, and the job may have been
submitted or closed since. The SDK hangs up on a moved batch's first node when the answer has a refusal or a conflict. Reports get no round trip, since they are the bulk of all calls.

**Cost.** Such a call waits for one acknowledgement, which Linux delays by up to 40 ms on a reused connection. A failure with no generation, and a redo with no request, read a quorum first.
A worker that dies just after it has sent a batch, and has no spool, now loses it. It had no receipt.

**What no node can tell apart.**
- A caller that leaves its first try open, or whose proxy does. In one history it waits for that try, and another client makes the later calls. In the other it makes them itself.
  The nodes get the same bytes at the same times, and in the first history the try must act. The SDK of 0.5.1 is such a caller.
- A repeat after a lost answer, when another client has redone the job in between. In the other history the answer arrived, and the caller means to close the new generation.

A generation, a request or a nonce tells them apart, and this release's SDK sends one.

A batch that a cut link delivers ahead of its sender's hang-up is in [1450](1450-a-batch-ahead-of-its-hang-up.md).

**Test.** `tests/faults/test_stale_requests.py`, with SIGSTOP, also half-closing and behind nginx; `tests/reducer/test_presence.py` for a hang-up that never arrives.
They replace two expected failures whose "late copy" was a third call by a caller who waited. Such a call must act.
