# A reporter stopped in its second event loop

Found by an independent test of the clients, run by a model (`clients-async-second-loop`). 1 of 9 reports was saved by a healthy cluster.

**Cause.** The channel forgot its requests without telling their owners, and the sender's timers died with the loop.

**Fix.** The channel sends them again, and the sender sets its timers anew.

**Test.** `test_a_reporter_goes_on_in_the_next_event_loop` in `tests/client/test_every_report_ends.py`.
