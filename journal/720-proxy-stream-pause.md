# Behind one URL, a paused node cost 5 s

Found by an independent test of the clients, run by a model (`clients-proxy-stream-pause`). 7 of 60 clients waited 5 to 10 s.

**Cause.** A lone URL had two connections, and both could reach that node.

**Fix.** While all are silent, another is opened, up to ten.

**Test.** `test_a_lone_url_gets_more_connections_while_all_are_silent` in `tests/client/test_outages.py`.
