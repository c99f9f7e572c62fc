# Two `replace`s at once gave a node another machine's certificate

**Script:** `operator2-two-replaces-one-certificate`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Both chose n4. The one that was refused had overwritten `tls/node-n4.*`, so every node refused the n4 that was added.

**Cause.** `add` wrote the certificate before the ledger had given it the name.

**Fix.** It claims the name, then writes the certificate, then `cluster.json`. A repeat writes a certificate that is missing or does not fit. Commands also take
turns at the folder, under a lock, so each gets a name of its own, and an older list of nodes cannot overwrite a newer one.

The same test read a like mistake: a long command wrote `cluster.json` from the copy that it began with, and so undid an edit of `tuning`. It now reads the file again.

**Tests:** `tests/node/test_adding.py`.
