# A slow upload was taken for a silent node

Found by an independent test of the clients, run by a model (`clients-slow-link-resends`). At 1 to 2 Mbit/s, each batch was sent several times.

**Cause.** The ping waited behind the batch, so another node answered first.

**Fix.** A node counts as heard while its machine goes on acknowledging the upload.

**Test.** `test_an_upload_over_a_slow_line_is_sent_once` in `tests/client/test_outages.py`.
