# An interrupted `remove`, run again, left four ledger members of five

**Script:** `operator-interrupted-replace-four-members`. **Found by** an independent test of the operator's tools, run by a model.

**Cause.** The first run unmarked the dead member 3 s before it marked the successor. The second saw no membership to hand on.

**Fix:** see [810](810-two-removes-shrink-the-ledger.md). **Test:** `test_one_that_is_interrupted_and_run_again` in `tests/node/test_removing.py`.

That test first passed on 0.5.1 too, where it was run as a shell's background job: its command then ignores SIGINT, and was never interrupted. It now kills the
command and checks that it did, and fails on 0.5.1 with four members.
