# A large `from_job` took gigabytes

**Script:** `known-K27-large-from-job`. **Found by** an independent test of the known limits, run by a model.

**How it showed.** Taking over 950,000 reports with 16 metrics, a table of 403 MB, took each reducer to 2.3 to 3.0 GB. A tenth of the small jobs beside it got 503.

**Cause.** The reports travelled whole in the submit and the round, and each frame, log block and register was another copy.

**Fix.** From format 4 on, they are compressed a slice at a time as they are chosen, and stay so until a replica merges each slice into its table.
The protocol is the same: whoever accepts the job has its reports. The script's reducers now peak at 600 MB, and all 277 small jobs got 200, the slowest in 1.4 s.
In a second run, 2 of 285 got 503. With random doubles as estimates, the peak was 781 MB, and 2 of 291 got 503, the slowest job taking 2.2 s.

The slices shared one frame until [1030](1030-a-large-proposal-travelled-in-one-frame.md).

A scheduler's announcements had the same cause: 200 specs of any size in one frame. One now ends once its specs fill a slice.

**Test:** `tests/reducer/test_large_take_over.py`.
