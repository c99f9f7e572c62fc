# Whose job a report may reach

## The problem, and how we knew

Named tokens owned the jobs that they submitted, but only `close`, `redo` and `cancel` checked that. A second team with the
same job id in its script filled the first team's job, and a result never changes. Two teams whose tasks had one name also ran
each other's shards. The rule now: a named token with the `submit` role reports to, and its workers are dealt, only its own jobs
and those with no owner.

## Options for reports

The reducer that takes a request knows the token and the rows' job keys. Only a job's replicas know its owner.

| Option | Cost | |
|---|---|---|
| The receiving reducer looks up each job's owner, and caches it | A quorum read for each job and reducer, before the first report may go. That is a round trip on every small job, and 200 x 144 reads in a burst on a large cluster | Not built |
| The team joins the metrics in a batch's key | Nothing for each row, but 200 teams make 200 frames and acks where there was one, and a frame costs more than its rows | Not built |
| A column of team keys in the frame, and the owner's key in the job's gate | 8 bytes a row on the wire, only in frames with a team's rows, and one comparison in the native loop. The column is not logged | **Chosen** |

Every path (JSON, packed, the stream, a relay's second hop, late reports) ends in that frame, so there is one check. Failures go
by another route, and are checked where the job is looked up anyway.

CPU for one report, from building the batch through three replicas to its answer, in one process with no sockets or disk. Median
and range of 15 alternating runs of 80,000 reports, on reserved cores of a busy machine:

| Batch | No team | With a team |
|---|---|---|
| 200 requests of 1 report | 1,187 ns (710 to 1,451) | 1,382 ns (748 to 2,674) |
| 40 requests of 200 | 146 ns (89 to 1,134) | 156 ns (143 to 1,131) |

The noise is larger than the difference: an earlier set of five had the team's side faster in both rows. It was not timed on a cluster.

The refusal is `not_assigned`, and no new code. The SDK of 0.4.0 decodes codes as a closed set, and would drop its stream and resend
for ever. A 0.4.0 node ignores the column, so the rule holds once every node is upgraded.

## Workers

The service writes the token's team into each worker's message, over whatever was sent. A job's version, owner and
`without_workers` became one `Eligibility`, which dealing, trials, parity peers and the count of the fleet all use. The count matters
as much as the dealing: with another team's workers in it, a team's only worker would get a small share, and then wait for workers that
could never come. Owners that have no workers of their own share one count, or 200 owners would recount 600 workers twice a second.

`redo --worker X` does not keep X out. A team may have mended X, and the scheduler's own redo precedes a probation that lets X back.

## Conflicts

The native loop already met each taken cell, so it now also says whether the values differ. Those indexes have a field of their own in
the ack. As a vote they would be unsafe: a 0.4.0 sender takes any vote above `RETRY` from one replica as final. For a closed job nothing is
compared, since that would read its counted reports from the archive for every straggler.
