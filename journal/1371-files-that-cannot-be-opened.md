# A file that could not be opened crashed the reducer at every start

**Found by** an independent test of the operator's tools, run by a model: `ops3-dead-file-system` and `ops3-bad-inode-in-archive`. The port stayed closed.

**Cause.** The archive handled an error at a read, but not at `open`, `stat` or a listing. The log did not handle one at its listing.

**Fix.** A file with a bad inode is a lost file, and is refilled under a new name. After EIO the files may yet be whole, and the writes that follow a loss would replace them.
So that folder takes no write, `/healthz` says so, and the reducer restarts once the path can be opened. Meanwhile it answers as an empty disk, so a peer that restarts needs no
`recover --without`. That command still refuses a node that answers, and now says to stop it.

**Test:** `tests/storage/test_unopenable.py`.
