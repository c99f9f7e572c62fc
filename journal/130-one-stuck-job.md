# One stuck job must not stop a reporter

## Problem

A reporter sent one batch at a time, and repeated it until all of it was saved. With five nodes and two down, one
report for a job with no quorum made its batch fail for ever, and every later report waited behind it. The spool
had the opposite fault: any answer settled a report, so one refused as `unknown_job` or `closed` was deleted.

## Options

| Option | Why not, or why |
|---|---|
| A queue and a batch for each job | A worker of 200 jobs would send a message for each. A message costs the service about 17 µs and a row under 1 µs. |
| Split a failed batch in halves | Finds the stuck job in log n time-outs of 3 s each, and needs no new answer. Too slow, and again for every batch. |
| A refusal code for each report, and one queue for those to be repeated | Chosen. The usual path is as before. |

The code alone is not enough. The service takes seconds to give up on a quorum, and the batch's answer waits that
long. So the next batch goes out once the last is 50 ms overdue, with a gap that grows to 250 ms, and at most 64 in
flight. Nothing is sent twice for that: a slow service only sees smaller batches.

Batches now settle out of order, so the spool is trimmed to the oldest unsettled report, and a stuck report keeps
every later segment on disk (about 100 bytes a report). I first planned to append stuck reports to the spool again
so that it could be trimmed. That writes them once a second for as long as they are stuck, which costs more.

`unknown_job` is repeated for half of the client's time-out. With the whole time-out, a flush would end first, and a
misspelt id would read as "unsent" in place of "refused".

Refused reports go to one file for each job, under a short lock, so that `clippool resend` works while the worker
lives. It can readdress them, since a closed job never takes them: the way on is `from_job`.

## Cost

The SDK's own work for one message of three reports, with the socket stubbed out, best of 15 runs of 5,000, on a
shared machine: 5.1 µs before and 6.8 µs after (8.5 and 10.3 in a noisier pair). Queueing one report with `report`
took 1.5 to 2.6 µs before and 2.2 to 4.1 µs after.

With real sockets a message went from 31 to 43 µs to 40 to 53. I guessed that the faster timer was the cause, and
made idle channels skip their ticks. I could not measure a gain from that.
On the partitioned core, in three alternating runs, a one-report message cost the client 38 to 42 µs with the old SDK,
and 43 to 47 µs through `report_records`.
