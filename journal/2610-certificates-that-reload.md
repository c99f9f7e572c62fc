# Certificates that reload

**Problem.** A review of 0.9.0, run by a model, found that renewed certificates were never read. Once the old ones expired, a restarted node could not rejoin.

| Option | Verdict |
|---|---|
| `load_cert_chain` on the live context | Not built. A context can never stop trusting an authority, and a key that does not match would spoil the one in use |
| A callback for the server's name | Not built. It serves only the listening side |
| Watch the files' times, or use inotify | Not built. A mounted secret changes by a swap of a link above the files |
| A context whose `wrap_bio` hands each connection to a context of the latest files | Chosen. asyncio and uvloop both call it, on both sides, so no caller changed |

The three files are compared by content, at most once a second and only when a connection needs them. A new set must first pass a handshake with itself in memory.
gRPC's channels keep their certificates, so one is replaced at its first failure after a change. Replacing it at once would cancel healthy calls.

etcd reads its certificate for each connection, but its authorities only at its start. So a change of `ca.pem` restarts the member, by the path that follows a crash, and members go 3 s apart.
Sending etcd's outgoing calls through the supervisor would avoid that, at the price of a second proxy on every ledger message.

Found on the way: after a company's `ca.pem` was swapped in, `cluster add` signed with the leftover `ca.key`, and made a certificate that nobody trusted. It now refuses.

**Test.** `tests/deploy/test_rotation.py` goes from an RSA authority to a new one by three swaps of links, under a steady load of new connections. No job failed and no reducer restarted.
