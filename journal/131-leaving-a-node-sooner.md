# Leaving a silent node in under 0.1 s

## Problem

The target for a job while any one node is killed, paused or cut off fell from 1 s to 0.3 s. The client alone took
0.25 s to leave a paused node ([40](40-silence.md)), and a job can meet that twice: in its last report, and in `close`.

## Options

`python experiments/failover.py`: 30 clients, three real nodes, three runs each, on a shared machine. In "all
stutter", each node is stopped for 50 to 150 ms and run for 20 to 50 ms, in its own time, which stands for a
cluster that is busy everywhere. That case was not measured before.

| Policy | One paused: longest wait | All paused 2 s: sends a batch | All stutter: sends a batch |
|---|---|---|---|
| Resend after 0.25 s | 0.26 s | 8.0 | 1.06 to 1.12 |
| Ping after 100 ms, another node after 150 more (as before) | 0.25 to 0.26 s | 1.0 | not run |
| The same after 40 ms and 40 more | not run; as the next | not run | 1.30 to 1.38 |
| That, waiting twice the slowest recent ping | 0.08 to 0.09 s | 1.00 to 1.07 | 1.01 |

## Choice

The last. Shorter times alone give the speed, and a third more load just when the cluster is busy. Learning from slow
pings takes that back. What is learnt halves every 2 s, and a ping of over 0.5 s teaches nothing: it met a node that
had stopped, and would make the client slow for the next fault.

I did not add a hedge for a request whose node still answers pings. In a burst every client would hedge at once,
and double the load. A node that is cut off from its peers must say so itself, with a 503 to the ping or an
`unavailable` refusal, and either moves the client at once.

## What it costs

The timer runs every 10 ms in place of 25 while a request is out. A held call pings every 0.15 s in place of 0.2, so
a client that has waited long for a result notices a pause in up to 0.2 s. Just after a busy spell, a client takes
up to 1 s to leave a node that really has stopped.

## Again, on the partitioned core

The same experiment, with the machine's load over its 32 cores. One paused: 0.09 s in all three runs. All stutter: 1.01
sends a batch, against 1.36 to 1.43 without learning. All paused: 1.0, 1.0 and 1.33; most likely one node woke later
than the others in the third, so that its clients moved.
