# What made a cut slower than a kill

With `close(expect=)`, p99 through one fault was 0.22 s for a kill and 0.16 s for a pause, but 0.38 s for a cut and 0.61 s
for an inward one (600 jobs each, on a machine with a load of 35 to 45 on 32 cores). A trace of each job's close, seal and
decision, and of each change in who is alive, showed three causes.

| Cause | Cost in the trace | Change |
|---|---|---|
| A replica that hears nobody can still be heard. It retried with ever higher ballots, and outbid the two that could finish | 0.3 to 0.7 s in the register | A replica bids only while it knows of an able quorum |
| After one cut had healed and another began, each live replica lacked other reports. Neither saw the expected shards, so neither was due, and only due jobs were compared promptly | 2.0 s, in 3 of 600 jobs | A job that has ended and had no report for two ticks is compared too |
| Clients of the cut node must notice, and send again elsewhere | up to 0.37 s for the reports | None |

Afterwards, at a load of 45, p99 was 0.45 s for a cut, 0.53 s for an inward and 0.43 s for an outward one (0.39 s before).
The 2 s cases were gone, but the rest is within the noise: at that load, jobs far from any fault took up to 0.27 s.

Each change has a test that fails without it. For the third, the node could tell its streams that it is cut off without
waiting for a ping. Busy clients ping every 60 ms, so that would gain about 30 ms; it was not built.

A wrong guess: that the 2 s was a lost `Watch`, which is sent again after 1.92 s. The trace put the time before the seal.
