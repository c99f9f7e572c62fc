# Tests that failed by chance

## The checker's run ended with its load's refusals

One CI run failed `test_the_checker_catches_a_planted_bug[saved_before_write]`. `simulate chaos` printed "24 report(s) were refused (unknown_job)" and no verdict.

The planted bug had lost a whole job, which it rarely does, and that job was the one kind whose reporter uses the default spool. A parent answers for its children's reports,
so the client with which the parent checks the nodes' health raised the refusals as it closed. The SDK did what its manual says. But a real lost job would have ended a run in the same way,
and the parent could also have sent reports that were in no record.

Each process of the load now answers for its own reports. Turning that reporter's spool off would also work, but no default spool would then run under faults.

## Inspect changed `asyncio.run` for later tests

A test of a client on two event loops failed once, since its first loop was never closed. An earlier test in that process had made Inspect apply `nest_asyncio2`, which replaces `asyncio.run` for good.
The client's tests now get the standard one.
