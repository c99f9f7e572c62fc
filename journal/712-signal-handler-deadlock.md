# `close` in a signal's handler hung

Found by an independent test of the clients, run by a model (`clients-signal-handler-deadlock`). A preempted worker needed SIGKILL.

**Cause.** The interrupted `report` held the lock that the client's thread needed, and time-outs run on that thread.

**Fix.** A report arrives by one append to a queue, and the sender waits for no caller's lock. It may still wait for the program's own, such
as a log's, so a blocking call also gives up once that thread has stood still for its time-out and 2 s.
With the other changes to the reporter, a `report` in a tight loop went from about 3 to 7 µs, and from 6 to 12 µs with a spool, in one run on a busy machine.

**Test.** `test_a_handler_may_report_and_close_at_any_line_of_a_report` and `test_a_flush_times_out_though_the_clients_thread_is_held_up` in
`tests/client/test_every_report_ends.py`.
