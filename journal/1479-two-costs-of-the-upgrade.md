# Two costs of 0.8 that a program may meet

**Found by** an independent test of the clients and connectors, run by a model. Both scripts still show them, and the changelog has each one's upgrade step.

**`sdk5-tls-kill-gives-bad-status-line`.** Over TLS, Python 3.11 read [the reset](1461-a-killed-node-left-one-byte.md) as a plain end, and raised `BadStatusLine`. A node has nothing but a byte of its answer to send for the round trip,
since asyncio sends no empty TLS record. Without that trip [a refused batch could count](1450-a-batch-ahead-of-its-hang-up.md), which is worse than an error that the sender sees.

**`sdk5-inspect-resume-after-upgrade`.** A job that 0.7 left open with generation options, roles or reducer options gets `Conflict`. Its fingerprint [lacks them](1405-a-resume-with-other-settings.md),
so it is the same whether the first run had these options or others. Only the user knows, and the message says how to go on.
