# A revoked token worked on a node that was cut off from the ledger

**Script:** `known-K38-revoked-token-on-cut-node`. **Found** in the manual's caveats, and reproduced by an independent test, run by a model.

**How it showed.** 40 s after a revocation, a node that had lost only the ledger's ports let the token read, submit, report and cancel.

**Cause.** A reducer kept its last list of tokens, with no limit on its age, and had no other source for it.

**Fix.** `server/following.py` asks other reducers for the list while the ledger is out of reach. The list counts as confirmed by a read of the ledger, by a
reducer that is reading it, or by reducers on most of the ledger's nodes or most of all nodes. After 9 s with none of those, named tokens get 503. An unknown token
gets 503 and not 401 after 2 s, so a client with a new token goes on to another node.

The same mistake was in the store: two ledger members of five, cut off together, agreed on stale values for good. A reducer's scan now needs most members, which [1120](1120-a-move-of-the-ledger-kept-revoked-tokens.md) had to mend.

**Cost.** A lone node stops serving named tokens within 10 s, also the results that it holds. The tokens of `secrets.json` still work there. With five ledger
members, a scan asks three and not two.

**What cannot be told apart.** Take nine nodes, with the ledger on n1 to n3. In one history n1 and n2 are dead, and jobs must go on. In the other they are cut off with
the operator, who revokes a token. The other seven see the same in both. They go on, so in the second history the token works there until the cut heals.

**Tried and dropped.** Trusting any one peer lets two cut-off nodes vouch for each other. Ordering lists by revision alone fails once a ledger is rebuilt, so a
reducer that is reading the ledger comes first.

**Tests:** `tests/reducer/test_following.py`, and `test_a_reducer_does_not_believe_two_ledger_members_of_five` in `tests/node/test_removing.py`.
