"""Reports as replicas hold them: the tables, their sources, and which report counts for each shard."""
