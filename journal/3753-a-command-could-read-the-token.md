# A command could read its program's token

No script. A lead from an independent test of the SDK, run by a model.

`CLIPPOOL_PROGRAM` held the key that masked tokens in the default spool, and every command inherits the environment.

**Fix.** The variable holds only public keys. A process masks its token for itself and each ancestor by Diffie-Hellman, and private keys stay in memory.

**Rejected.** The `authkey` of `multiprocessing` also stays out of the environment. But programs change it, and each copy of that package has its own.

**Cost.** About 3 ms at import.

**Test.** `tests/client/test_whose_spool.py`.
