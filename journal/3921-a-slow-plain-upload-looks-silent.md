# Over plain HTTP, a slow upload makes its link look silent

Found by an independent test of calls, run by a model: `third-calls-slow-upload-outlasts-lease`. It is what [3673](3673-a-slow-upload-outlasted-its-lease.md) left, and is still open.

**How it showed.** A large submit on a slow line was begun again while its first upload was still moving, and timed out.

**Cause.** A ping waits behind the upload. `Link.silent_s` counts an upload's progress as a sign of life only on a stream, so the channel moves the call to another link that answers.

**Fix.** None is in the code. As a trial, `silent_s` also watched the unsent bytes of the plain request's connection, and the test then passed in 3 runs of 3. The script was not run with that trial.

**Test.** `test_a_plain_http_upload_that_moves_is_not_begun_again_elsewhere` in `tests/known_issues/test_calls.py`. Its line holds every ping until the upload ends. It failed in 16 runs of 16 that shared one core.
