"""Connections to the cluster's nodes, with retries and failover."""
