# Patches that reached other tests

**Found by** a search for state that tests share, after two full runs had each failed a test under Inspect's `asyncio.run`.

**Cause.** Inspect replaces `asyncio.run` for good, with one that keeps its loop and that loop's tasks. Only the tests of the client and of storage got the standard one back.
Which of the others ran under Inspect's depended on the process that they were given to.
Three tests of the ledger also mocked `asyncio.sleep` for the whole process, where the SDK's thread could use up the mock's answers.

**Fix.** Every test gets the standard `asyncio.run`, except from within a running loop. Those three mock it in the one module that they test.
