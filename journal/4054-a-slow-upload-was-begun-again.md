# A slow upload was begun again

Left open by entry 3673, from an independent test of the calls, run by a model: `third-calls-slow-upload-outlasts-lease`.

**How it showed.** Over plain HTTP at 50 kB/s, a submit of 0.9 MB was sent a second time beside itself, and timed out in about one run of three.

**Cause.** A link saw an upload move only on a stream. A ping that was lost behind the upload made the link look silent.

**Fix.** A plain link is not silent while a large request is going out and has moved in the last 3 s. A full queue on such a line takes over a second to mend a loss. The script then passed six times of six, each with one upload.

**Cost.** If a proxy dies in the middle of a large upload, the client moves 3 s later.

**Test.** `tests/client/test_slow_uploads.py`.
