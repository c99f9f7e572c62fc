"""Backups of a cluster, and restores from them."""
