# Each task of a pool leaked a socket

**Found by** an independent test of the SDK, run by a model: `sdk-pool-client-leaks-sockets`.

**How it showed.** A child ran out of files after about 1,000 tasks that each got the client and did not close their reporter.

**Cause.** The process held every open reporter for the flush at exit, and so its client.

**Fix.** It holds only the reporter's sender, and ends that once the reporter is collected and all is answered. In an outage, all but 16 such senders move to one shared connection.

**Not chosen.** Unpickling to one client for each process. A task that closed it would close it for all, and a task that makes its own would still leak.

**Test:** `tests/client/test_clients_alike.py`.
