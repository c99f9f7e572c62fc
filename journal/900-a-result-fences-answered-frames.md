# A result fences the frames that were answered before it

**Found by** an independent test of recorded requests under faults, run by a model. How it showed, and its cause, are in [837](837-a-beaten-rival-becomes-late.md).

**Fix.** A promise says when the latest frame that its replica answered was sent. The result stores the latest of those times (`Closed.fence_ns`, from format 5), so it reaches a
replica by any path, a copy of an archive too. A row of that job that would be kept as late, from a frame no later than that, gets `RETRY` with the fence. A sender that still
waits sends it again with a later time. Other jobs' rows, and resends of a counted report, pass as before.

**Dropped:** carrying the time only in `Decide`. A replica that was cut off learns most results from its siblings' archives.

**Cost.** About 18 bytes for each result. A late report that crosses its job's close, or is the first from a node whose clock is behind, takes one more round trip.

**Test.** `tests/reducer/test_held_frames.py`, and the model's `answered_frame_is_spent`.
