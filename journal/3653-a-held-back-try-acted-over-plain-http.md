# A held-back try acted over plain HTTP

Left open by entry 3270, from an independent test of the guards, run by a model: `guards-stale-share-undoes-unshare`.

**How it showed.** Behind a proxy that passes on no upgrade and holds back a hang-up, a change that had timed out still acted, and so did a submit that had got `over_quota`. On the stream, such a submit also acted if its team's quota had been lifted.

**Cause.** Over plain HTTP a node cannot ask its caller, and the proxy acknowledges in the caller's place. On the stream, a node asked only while the team had a quota.

**Fix.** Each of the SDK's tries of a change carries a time on the cluster's clock, from which no node acts on it. That is soon after the try is late, and never past the call's deadline. The SDK believes a refusal only once its other tries are answered or have expired, and then asks again. After a call is cancelled, the client's next change waits until its tries have expired (`again-calls-cancelled-call-acts-over-plain-http`). On the stream, a node asks for every submit of a team that has ever had a quota.

**Not done.** A refusal could be stored under its nonce. But a timed-out call has no answer to store, and a team that keeps trying would fill the ledger. A client that sends no expiry cannot be helped: to a node, its held-back try and a new call are the same bytes on an open connection.

**Cost.** Over plain HTTP, a refusal that follows an unanswered try of the same call takes about 0.6 s more. A change that needs longer than its first lease, such as a large `from_job`, is tried twice.

**Test.** `tests/faults/test_held_back_tries.py`, which now runs each story through both kinds of proxy.
