# A move of the ledger beside a dead member kept revoked tokens working

**Script:** `operator2-ledger-move-keeps-revoked-token`. **Found by** an independent test of the operator's tools, run by a model. It came with
[807](807-revoked-token-on-a-cut-node.md), in 0.6.0.

**How it showed.** n2 was down, and `cluster ledger DIR n1,n2,n4` waited for it. Every `/healthz` said "a quorum of the ledger", a revoked token
submitted jobs on every node 24 s later, a new one got 401, and n2 could not be removed.

**Two causes.**

1. A reducer's scan needed most of the nodes that are *marked* for the ledger. A newcomer is marked before it votes, so three of four were needed where two
   of three were a quorum.
2. Reducers that cannot read the ledger confirm their list with each other, since a revocation is stored on most of the ledger's nodes. But it is stored in
   those nodes' *members*. With every reducer blind, they vouched for a list that the members beside them had replaced.

**Fix.**

1. Where most marked nodes do not answer within 0.25 s, a scan also reads through the consensus log, and then takes two members that have applied that entry.
   So a reducer can read whenever the operator can write. Two members of five that are cut off can do neither.
2. A reducer that cannot read the ledger asks each member alone, and takes a later list from any one. The list has a checksum, and a member applies only what
   is committed.

**Cost.** While most of four or more marked nodes are out of reach or slow, each poll of the ledger is an entry in its log, and so a sync.

**What is left.** If no reducer can reach any member while the operator can, the nodes see what they see when the ledger is down, and go on with their list.

**Considered and dropped.** Counting etcd's own voters fails for a live member that is unmarked and not yet removed, which reducers no longer ask.

**Tests,** each seen to fail with its half of the fix undone: `test_reducers_read_the_ledger_while_its_move_waits_for_a_dead_member` in
`tests/node/test_ledger_changes.py`, and the last in `tests/reducer/test_following.py`.
The test of a ledger of five that gave up two members and lost a third covers the same count.
