# Work that had killed its helper then ran in the reducer

**Found by** a model's reading of the journal and of `server/offload.py`. It was not run to an out-of-memory kill.

**Cause.** If the process that pools a large job failed in any way, the reducer did its work. When the cause was memory, that put the reducer at the same risk,
on each replica in turn.

**Fix.** The helper asks to be the first that the kernel kills. If it is killed or runs out of memory, a read gets 503, and a closing job shows the error in
`waiting_for` and is pooled again later. The reducer still does the work if the helper cannot start, as after an upgrade.

**Test:** `tests/reducer/test_exhaustion.py`.
