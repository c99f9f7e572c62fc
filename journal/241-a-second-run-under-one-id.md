# A second run under one id

## The problem, and how we knew

`PUT` is safe to repeat, and a report for a shard that a closed job counted is "saved". Together they let a script that was run
again with a better model pay for every rollout, and print the first run's number. So a submit of an id that had closed must raise.
But a client's own resend must not, and a job with `from_job` can close within milliseconds of the try whose answer was lost.

## Options

| Option | Fault |
|---|---|
| Read the job before each submit | A quorum read on every submit, to serve a rare case |
| The client chooses the entry's nonce, so a resend gets 201 | Exact for its own jobs. But a 0.4.0 node refuses an unknown query parameter, so it needs a new field on the stream and a header for plain HTTP. It also says nothing of a job that another rank of the same run created |
| Never raise after an unanswered try | One failover hides a run from last night |
| After an unanswered try, compare `closed_at` with the time of that try | Wall clocks may be minutes off |

The last is chosen, with a test that needs no common clock. A job that the lost try created cannot have run for longer than the
time since that try. Such a job is accepted if it closed up to 10 minutes before the try by this machine's clock, and any other only
if it closed after it. A submit that is answered at its first try uses no clock, and a 201 is not even decoded.

What is left: an earlier run that was shorter than the outage, and closed within those 10 minutes, passes for the client's own.
The nonce would close that gap, and is the next step if it is ever seen.

## Wrong guesses

- **That a slack of 0.1 s would do,** since a wrong `Conflict` costs less than a wrong number. The promises allow clocks to be minutes off,
  and a fast clock would then have failed a client's own repeat.
- **That `from_job` could compare the two specs' `rollouts_per_shard`.** A job with no task may have none. The largest report on offer then stands for it.

## The same kind elsewhere

`resend` deleted its file once the new segment was synced, but not the segment's name. The move the other way, from a segment to a
`.refused` file, synced nothing before it trimmed. Both now sync the file and its folders first. That costs a sync for each job in a refused batch.
