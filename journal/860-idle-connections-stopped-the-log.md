# Idle connections stopped a node's log

**Found by** following a lead of an independent test of overload, run by a model.

**How it showed.** Under a limit of 512 open files, 1,000 idle connections with no token left the node "waiting for its disk to take writes: Too many open files".

**Cause.** Connections could take every file, and the log's next segment needs some.

**Fix.** A reducer closes a client's new connection once three quarters of its files are in use, and a peer's from 85%. The same run now leaves it healthy.
With TLS, a connection to the peers' port is checked only after its handshake, so a firewall must still guard that port.

**Test:** `tests/reducer/test_exhaustion.py`.
