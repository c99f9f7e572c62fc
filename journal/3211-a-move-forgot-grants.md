# A new host forgot how far a slot was cleared

**Found** by an independent test of the scheduler under faults, run by a model (`draws-K2-move-forgets-clearance`).

**How it showed.** A worker died soon after its job had moved, and its last draws were rerun unlisted.

**Cause.** An attempt that was heard before the job was read never got its checkpoint's window.

**Fix.** Every listed attempt takes up its saved grant, whenever it is heard.

**Test.** `tests/scheduler/test_grants.py`.
