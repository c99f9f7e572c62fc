# A planted loss in jobs that stay open

A full run of the tests failed once in `test_the_checker_catches_a_planted_bug[no_catch_up]`. This was a fault of the test.

**Cause.** It accepted only rules that judge closed jobs. But a job that has lost reports often stays open, so those rules need a job that closes all the same. In five runs each, none did in one run of 0.13, and in two of today's code.

**Fix.** The test also accepts `progress_holds_saved`, which says that an open job lacks a saved report. That rule caught the bug in all ten runs. The faults, the load and the seed are the same.
