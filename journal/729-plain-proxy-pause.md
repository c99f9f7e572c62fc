# Behind a plain proxy, a paused node cost 8 s

Found by a model's review of the known limits. A request that the proxy gave to that node waited for its time-out.

**Cause.** A ping says nothing of the node that holds a request.

**Fix.** A request that has gone out whole and is 0.2 s late, or three times the usual, is sent again, up to five times. The first answer
counts. A wait is held for 0.5 s in place of 5 s, which costs two requests a second for each. With over 250 requests at once, holds grow again.

**Test.** `test_over_plain_http_a_silent_node_is_not_waited_for` and `test_over_plain_http_a_wait_is_held_for_under_a_second` in
`tests/client/test_outages.py`.
