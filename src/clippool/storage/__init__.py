"""A reducer's disk: a write-ahead log for open jobs, and an append-only archive for closed ones.

Start at `log.py` and `archive.py`. `store.py` is the key-value store under the archive, `parity.py` rebuilds
damaged pages, and `repair.py` copies what is missing from another replica. See `docs/internals/storage.md`.
"""
