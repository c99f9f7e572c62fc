# A beaten report comes back as late

**Fixed in [900](900-a-result-fences-answered-frames.md). Script:** `record-beaten-rival-becomes-late`. **Found by** an independent test of recorded requests under faults, run by a model.

**How it shows.** A link is cut while a rival is saved to an open job, and loses. The cut replica reads that frame after the close, and keeps the row as late. A
`from_job` that leaves out the counted report then takes it over, ahead of a real late report, even if its worker was redone.

**Cause.** [554](554-closed-job-says-saved.md) keeps a differing report to a closed job, and a replica cannot tell that this frame was answered long ago.
That fix stays, since without it such reports were called saved and were on no disk.

**The idea.** A close could carry the time of the latest frame that its acceptors answered, as in [515](515-a-refused-report-counted.md), and earlier frames
would then be kept as no rivals. It must not turn away other jobs' rows, or every close would make senders repeat their frames. Comparing a frame's stamp with
the closing time will not do, since clocks may be minutes apart.
