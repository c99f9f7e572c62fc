# A sign-in ends with its page

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** After "Open on n2" and a sign-out there, Back showed n1's page, signed in as the first team.

**Cause.** The token lay in the tab's session storage. Each node is an origin of its own, so n2's page cannot clear n1's storage.

**The other ways back,** each of which a test showed in Chromium: typing another node's address, a new visit to the first node, a copy of the tab,
a reload long after a failed one, and the back-forward cache, which keeps the drawn page even if the token has gone. An address also outlived its sign-in if the node never gave its status.

**Options.** Signing out at a click on the link closes only one of those ways. Telling every node of a sign-out fails for the frozen one, which is why the reader left.
A token that lives only in memory closes all of them, but a reload would ask for it again.

**Chosen.** The token lives in memory. A page that ends stores it for 10 s, and only a reload takes it up. Where `pageswap` says that the tab goes elsewhere, nothing is stored.
A page that enters the cache empties itself first.

**Left.** Without `pageswap`, a page that is left and not cached leaves the token in that tab's storage until the node's page next loads, which discards it. Only Chromium was tried.
The browser's history lists addresses and titles, which no page can clear.

## A node that is cut off

With a team's token and two of three nodes frozen, the page said that its own node did not answer, and linked to the frozen ones. The node did answer: it refused a token
that it could not confirm. Serving `/v1/cluster` to such a token would let a revoked one in, so the page now tells that refusal from silence, and keeps as down the nodes that it last saw down.
A page that opens only after the refusals begin has no list of nodes, and says only that the node is cut off.

**Tests.** `tests/monitoring/test_dashboard_sign_out.py` failed in all 14 cases before, and so did the two cases in `test_dashboard_faults.py`.
