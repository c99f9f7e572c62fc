# A large proposal travelled in one frame

**Script:** `known-K27-large-from-job`. **Found by** an independent test of the known limits, run by a model. [857](857-a-large-from-job-took-gigabytes.md) mended its memory in part.

**How it showed.** Beside a `from_job` of 950,000 reports with 16 metrics, small jobs took up to 2.2 s, and a few got 503. If its proposer died, the next waited 40 s.

**Cause.** A proposal's reports were part of each `Submit`, `Prepare`, `Promise`, `Accept` and page of recovery, and of each such record in the log. Encoding, decoding and logging one
took a single step, and heartbeats waited behind it. The job's table was then filled in one more step. So a proposer had to be allowed 0.1 s of silence for each MB.

**Fix.** From format 5 on, a message names a large proposal's reports by a label (`protocol/parcels.py`). Its receiver fetches them 1 MB at a time, logs each piece, and only then reads the message.
The record of its vote has the label too. The table is filled a slice at a time before the message that opens the job is read. A proposer is no longer allowed any extra silence,
and a second round moves no reports, since the acceptors have them under that label.

The model is unchanged: a message that waits for its pieces is a delayed one, one whose pieces cannot be had is a lost one, and whoever accepts a value has its reports on disk.

| Option | |
|---|---|
| Cut any large frame into fragments, below the protocol | Not built. It frees the link, but encoding, joining, decoding and logging would still each take one step, and a resend would cost it all again |
| Decide the job first, and copy its reports afterwards | Not built. An accepted job would lack them if its submitter died |
| **Fetch by label** | Chosen |

**What is left.** The reducer that serves the submit still holds the old job's reports whole. A vote is logged whole if its pieces are forgotten, 4 s after their last use, as when the replica that accepted
a proposal restarts and then proposes it. A redo's reports, and those that a proposer lacks at a seal, still share a frame.

**Test:** `tests/reducer/test_parcels.py`, and a third of the seeded schedules, whose slices are tiny.
