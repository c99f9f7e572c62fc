# The systemd unit left a linked data folder read-only

**Found by** an independent test of the operator's tools, run by a model. It was read, and not run.

**Cause.** `ProtectSystem=strict` left only `/var/lib/clippool` writable, and `ProtectHome=true` hid `/home`. The manual lets `data/NAME` be a link to anywhere.

**Fix.** `ReadWritePaths` also names `data` and `data/NAME`, whose links systemd resolves, and `/home` is read-only instead of hidden.

**Test:** none, since the tests run under no systemd. `systemd-analyze verify` objects to none of these lines.
