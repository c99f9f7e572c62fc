# With two dead nodes drained, no node asked for `accept-loss`

**Script:** `operator2-drain-of-two-dead-never-asks`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The runbook's "Jobs wait" was followed by way of `drain`. Each drain waited for the other node, half of the jobs got 503, and every `/healthz` said 200.

**Cause.** No slot moves while a staying one can neither vote nor is given up. Only a recovery asked for the operator, and with no move there was none.

**Fix.** A reducer also asks when most of a partition's slots are silent, and those not yet given up are all draining. `accept-loss` gives those up, as before. The move
that this allows starts an epoch, which asked a second time, so the command now waits up to 20 s for that move and accepts its loss too.

**Considered and dropped.** Letting `drain` give up a silent node. It may be down for a minute, and then a restarted replica would vote without the last copy of a report.

The same test read that `drain` overlooked a slot's earlier holders, whose disks a recovery may still need. It now waits for all of a slot's `keepers`.

**Tests:** the last two in `tests/node/test_removing.py`.
