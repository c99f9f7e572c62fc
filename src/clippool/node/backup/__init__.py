"""Backups of a cluster, and restores from them.

`copying` moves closed jobs between a cluster and a `backup_file`. A continuous backup is a `series` in one of
the `stores`. One node's `keeper` runs the `shipper` that writes it, and `recovery` reads it.
"""
