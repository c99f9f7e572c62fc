# A job's late reports travelled in one frame

**Found by** an independent test of the fixes to storage, run by a model, as a lead.

**Cause.** Counted reports are sliced from a stored record. Late ones are gathered from a chain that may grow between two slices, so they were sent whole.

**Fix.** Past 1 MB, the replica packs them once and keeps that *parcel* for its caller, which fetches it in slices. This serves reads and repairs. A caller says that it takes
parcels, so earlier releases still get one frame. Large sets are no longer sorted on the event loop. Their number [got its limit later](1232-a-looping-worker-on-a-closed-job.md).

With a million rivals, a `from_job` took 8 to 16 s on a busy machine, and a reducer's memory peaked at 1.5 GB. On 0.6.0, one try had not succeeded after about three minutes.

**Test:** `tests/reducer/test_late_reports.py`.
