# Going from five replicas to three could keep the two lost copies

**Found** in the log of `operator-ledger-shrinks-onto-dead`, a script by an independent test of the operator's tools, run by a model.

**How it showed.** Two nodes of five were down, the ledger was cut to three members, and the two were given up. The cluster then asked for `accept-loss`,
though three good copies had run throughout.

**Cause.** The layout still named the dead nodes, and a step may go on beside a replica that was given up. So good copies left.

**Fix.** A replica that can vote does not leave while one that cannot stays. The layout drops the dead nodes after `replace_after_s`, and they leave first.

**Test:** `tests/protocol/test_shrinking.py`.
