# Connections that were never freed, and what each one cost

**Problem.** A node never writes to an idle stream, so it never learnt that a worker's machine had gone. With a limit of 1,024 files, about 2,200 such workers locked every
node, `/healthz` too. An idle TLS connection also held 276 kB, and a burst of handshakes stalled the loop that votes. Independent tests by a model found all three.

## Freeing them

| Option | Verdict |
|---|---|
| An idle timer on streams | Not built. It closes sound clients too, and each protocol would need its own |
| TCP keepalive alone | Not enough. Linux sends no probes while an answer is unacknowledged, and retransmits that for about 15 minutes |
| **Keepalive and `TCP_USER_TIMEOUT`, on the listening socket** | Accepted sockets inherit both, so there is no work for each connection |

We removed the network of a machine that held 2,210 connections to the client port: idle streams, held waits, idle HTTP, half a head, half a body, and sockets that had sent nothing.
After 60 s, 90 were left, and after 80 s none. A client that reads nothing for 60 s while its window is full is dropped too.

A minute is still long enough to run out of files, so two more rules apply. Idle streams are closed once streams take half of the limit, and the SDK connects again. And connections between 75
and 80% of the limit get one answer, with the oldest giving way. We first meant to close an idle stream whenever a new descriptor's number was high. On paper that creeps upward: a closed stream frees a low
number, which the next connection takes without closing any. So streams are counted.

## Memory

uvloop allocates a read buffer of 256 KiB for each TLS connection, and our huge pages made all of it resident. Turning those off would lose the gain of journal entry 331, and would not help
where the kernel always uses them. The size is a constant in uvloop's compiled code. So `_arenas.c` serves raw blocks of exactly that size from mappings with small pages.

With 2,000 idle streams, a reducer grew by **17 kB for each, against 276 kB**, in one run of each. Its warm heap of 32 MB absorbs some of that, so expect up to 35 kB with many more. A connection that has
received a large batch keeps the pages that it touched until it closes.

## Handshakes

One handshake now begins in each turn of the loop at most, and only once its client's first bytes have come. At most 64 are under way, and addresses take turns. The three rules were measured only together.

Two waves of 6,000 one-shot HTTPS clients, with a core for each of three nodes and one for all clients. One run of each:

| | Another team's p99 | Its jobs over 3 s | A reducer's memory | All saved after |
|---|---|---|---|---|
| Before | 6.32 s | 60 of 473 | 757 to 769 MB | 48 s |
| After | 0.80 s | 0 of 488 | 238 MB | 49 s |

The clients' one core set the total time, and the other team's client shared it. 40,000 clients were not tried.

## Draining

A load balancer needs seconds to see `/readyz` fail. A fixed wait would slow every stop of a laptop's cluster, and a setting that is off by default would leave deployments cutting calls. So a reducer
waits 5 s only if `/readyz` was asked in the last minute. In one rolling restart, behind a balancer that probed every 2 s, all 596 jobs over plain HTTP succeeded with no repeat, and the SDK's slowest of 961 took 0.10 s.

**Tests:** `tests/faults/test_connections.py`.
