# A `clear` with a nonce acted after its caller had hung up

**Script:** `core3-hung-up-clear-undoes-ban`. **Found by** an independent test of [902](902-a-request-whose-caller-has-gone.md), run by a model.

**How it showed.** A paused node read a `clear` whose caller had given up, and lifted a later ban.

**Cause.** A nonce makes tries count as one, so such a call was not looked at. But a caller need not repeat a call that it gives up on.

**Fix.** It gets the look at the socket that the other calls get.

**Test.** `test_a_clear_with_a_nonce_whose_caller_gave_up_lifts_no_later_ban` in `tests/faults/test_stale_requests.py`.
