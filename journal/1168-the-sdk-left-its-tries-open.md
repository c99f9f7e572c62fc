# The SDK left open the tries that it had given up on

**Scripts:** `core3-sdk-timed-out-submit-after-429`, `core3-sdk-timed-out-ban-undoes-clear` and `core3-sdk-beaten-report-kept-late`. **Found by** an independent test of [902](902-a-request-whose-caller-has-gone.md), run by a model.

**How it showed.** A submit timed out, its repeat raised `Overloaded`, and the job appeared when a paused node resumed. A `ban` that had timed out undid a later `clear`. A report that another node had saved was kept as late.

**Cause.** A node acts while its caller's connection is open. The SDK shares one connection among its calls, and kept it.

**Fix.** It closes each connection that holds a try of a change that has timed out or was cancelled, and a silent one that holds a batch which another node has saved.

Hanging up on a submit at once came first. It broke `clients-submit-nonce-hides-closed`, which needs a submit that raised to take effect, as any call with no answer may.
So a submit is hung up on only when the same client's repeat gets 429, and that repeat is then tried again. A second reader, also a model, found that
this missed a submit which was cancelled after its repeat was sent, so the earlier tries are now looked for when the 429 comes.

**Left open, and mended in [1204](1204-a-submit-from-an-earlier-loop.md).** An `AsyncClient` that moves to a new event loop leaves the old one's connections open, with any try on them. That was shown on a stand-in for a node. Shutting those sockets down was not tried: a forked child would so cut its parent's.

**Cost.** The other calls on such a connection are sent again, on a new one. [1170](1170-four-regressions-in-the-sdk.md) has one exception.

**Tests.** `test_a_change_that_is_given_up_on_is_hung_up_on` and the four after it, in `tests/client/test_failover.py`.
