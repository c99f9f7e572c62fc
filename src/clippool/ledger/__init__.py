"""The ledger: the cluster's metadata, stored in etcd. It holds what seldom changes, and no reports.

`store.py` is the key-value interface, and `etcd.py` implements it. Most other modules each encode one kind of
value, such as the list of nodes, the partition map, tokens or workers' bans.

| Keys | How many |
|---|---|
| `membership`, `partitions`, `tokens`, `scheduling/drained` | One or two each |
| `added/`, `gone/` | One for each node, or reducer, that the cluster has had |
| `amended/` | For each job that was amended in any way: two, and one for each team |
| `record/` | Two for each fleet, within half of the quota |
| `revoked/`, `scheduling/users/` | One for each token that was revoked, or that a worker has used |
| `scheduling/limits/` | One for each limit's name |
| The rest of `scheduling/` | One for each worker that has had a ruling, and one for each ban or clear |
"""
