# An ended token added lost draws

Found by an independent test of the core, run by a model: `record-ended-token-adds-lost-draws`.

**How it showed.** A redone sandbox went on recording its starts. The honest reruns then counted as stand-ins, and the interval widened.

**Cause.** A recorded start is stored under no name, so that no redo hides it. So replicas could not see its token.

**Fix.** The node that takes the call asks a quorum for the job's redos, as it does for a failure.

**Cost.** One more round trip for each call in which a job token records starts.

**Test.** `tests/reducer/test_ended_rows.py`.
