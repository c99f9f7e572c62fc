# Three costs of 0.8 that a program may meet

**Found by** independent tests of the core, the clients and the connectors, run by a model. The scripts still show them, and the changelog has each one's upgrade step.

**`sdk5-tls-kill-gives-bad-status-line`.** Over TLS, Python 3.11 read [the reset](1461-a-killed-node-left-one-byte.md) as a plain end, and raised `BadStatusLine`. A node has nothing but a byte of its answer to send for the round trip,
since asyncio sends no empty TLS record. Without that trip [a refused batch could count](1450-a-batch-ahead-of-its-hang-up.md), which is worse than an error that the sender sees.

**`sdk5-inspect-resume-after-upgrade`.** A job that 0.7 left open with generation options, roles or reducer options gets `Conflict`. Its fingerprint [lacks them](1405-a-resume-with-other-settings.md),
so it is the same whether the first run had these options or others. Only the user knows, and the message says how to go on.

**`core5-far-report-misses-close`.** A plain HTTP report from 150 ms away reached its node just before another client's `close`, and its round trip outlasted the 120 ms for reports in flight.
It was refused as `closed`, kept as late, and listed as missing. Until that trip ends, it looks just like a report whose sender has gone. Only the node that has it could hold the job for it, and that need not be one of the job's replicas.
[1524](1524-a-far-report-missed-a-close.md) has since added a message for that.
