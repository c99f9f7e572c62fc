"""etcd, as the store for what seldom changes: the nodes, the partition map, tokens and workers' verdicts."""
