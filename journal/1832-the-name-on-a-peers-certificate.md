# The name on a peer's certificate

**Problem.** With a company's authority in `ca.pem`, a certificate for a wiki took a backup and made an admin token, with no secret. The supervisor's port and etcd's two
asked only for a valid certificate. The reducers' ports also need the cluster's secret.

Our own ports can compare names. etcd is the hard part. These options were reasoned, and only the last was built.

| Option | Against it |
|---|---|
| etcd's flags for an allowed name | 3.4.23 takes one name, and existing certificates have none in common. A cluster would stay open until all were issued again |
| Trusting only the nodes' own certificates | etcd reads that file once, so adding a node or renewing a certificate would restart every member |
| etcd's users and passwords | They do not cover the peer port, and turning them on shuts out nodes of 0.9 |
| A second authority, derived from the cluster's secret | Each member would restart three times in an upgrade: to trust both, to present the new one, and to drop the old |
| **The supervisor holds etcd's ports, and passes connections on** | The ledger's traffic goes through Python |

Nothing changes on the wire, so an upgrade rolls, and can be undone. A test has 0.9.0 answer the wiki on all four ports, upgrades one node at a time, and finds them all shut.

## Details that matter

- etcd listens on Unix sockets. On loopback it would still take the wiki's certificate from any process on the machine.
- Sockets in the data folder would break copies of that folder, and sockets in `/tmp` may be cleaned away. So the supervisor opens each with `O_PATH`, deletes its name, and connects through `/proc/self/fd`.
- The ports are open only while etcd runs, so a stopped member still refuses connections.
- A wildcard does not count as a node's name, since any service may have one. The node's own certificate does count, for clusters whose nodes share one.
- The allowed hosts are those of the config and of the ledger together. With the ledger's alone, a removed machine could not learn that it was replaced, and `cluster remove` could lose access halfway. So a removed host is shut out only by a new `cluster.json`.
- The operator's commands took the first key in the folder, which could be a removed node's. They now take the oldest present node's.
- asyncio closes a failed handshake with no TLS alert. The test that expected etcd's alert now sends a real request to each port, and checks that only a node's certificate gets an answer.

## Cost

Jobs and reports do not pass through the ledger. These are three alternating runs of three idle nodes, on three cores of a busy machine.

| | 0.9.0 | With the gate |
|---|---|---|
| A node's supervisor and etcd, as a share of one core | 5.3%, 6.1%, 5.5% | 7.5%, 8.7%, 8.2% |
| Median of 200 reads through the ledger's log, in ms | 4.4, 7.0, 5.3 | 7.1, 7.7, 5.1 |

A member now also stands still while its supervisor does. To the others that is a paused member.
