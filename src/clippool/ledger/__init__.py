"""The ledger: the cluster's metadata, stored in etcd. It holds what seldom changes, and no jobs.

`store.py` is the key-value interface, and `etcd.py` implements it. Most other modules each encode one kind of
value, such as the list of nodes, the partition map, tokens or workers' bans.
"""
