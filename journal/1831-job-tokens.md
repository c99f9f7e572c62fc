# Job tokens

**Problem.** An agent under test may find the token in its sandbox. The weakest token of 0.9.0 filled all 2,000 shards of another team's job in one call, and nothing recorded which token had.
One evaluation can have 40,000 sandboxes, and the ledger's list holds 1,000 tokens.

## The token

It carries its claims under an HMAC, so any reducer can check it and nothing is stored. These keys were considered:

| Key | Against it |
|---|---|
| The cluster's secret | Revoking a leaked team token would leave alive every token that the thief had made |
| The maker's hash, so that the SDK signs with no call | That hash is in the ledger and in every backup, which could then forge tokens |
| A key for each job, which the SDK fetches to sign with | HTTP and the command still need the service to sign, so there would be two ways, and expiry would follow the client's clock |
| **Both the secret and the maker's hash** | Each token takes a call, so there is also a call for many |

A job token has a role of its own, which only the three routes for reports and failures accept. So a new route refuses it by default.

It *replaces* the worker's name, and drops `others`. Refusing another name was the first plan. But a reporter's default name is its host and process, and a file has its own
column of workers, so the plain use would have lost its reports.

A token is not tied to a generation. That would take a quorum's read for each call that makes one, and a sandbox could not rerun its own shard after a redo. So after a redo, the old holder
can race the rerun until its token expires.

## Where reports are checked

Replicas know one team for each row. Giving them ranges, or sets of teams, would widen every frame for every caller. So the reducer that receives the reports checks these two kinds of token, and
other tokens pay for one test of a flag. A fleet that is limited to one team uses the replicas' check. To the scheduler, a fleet's teams are one name joined by commas, so that its workers
have an identity of their own, and a verdict on one holds only for those teams.

## Cost

`benchmarks/access.py`, three rounds, with three nodes and 200 reporters on three cores of a busy machine. The figures are the cluster's CPU time for a report, in microseconds.

| Token | Batches of 1 | Batches of 100 |
|---|---|---|
| A team's | 206, 174, 184 | 3.5, 3.2, 2.7 |
| A fleet's, with no limit | 183, 207, 179 | 3.2, 3.1, 2.4 |
| A fleet's, for two teams | 194, 233, 165 | 3.0, 2.5, 2.5 |
| A job token, checked by unpacking each row | 245, 279, 172 | 4.6, 4.6, 3.9 |

Only the last row stands out from the noise. Reading just the two columns, with `memoryview`, then cut that check from 85 to 9 microseconds for a batch of 100, timed alone. For one report it takes 2.
Finding the caller takes 0.5 microseconds for a team's token and 0.8 for a job token. The signature takes 12 more, unless the token is among the last 4,096 that the reducer saw.

Making 40,000 tokens took 0.64 to 0.70 s with `job.tokens`. One at a time, each took 0.28 to 0.34 ms, which would be 11 to 14 s. A test checks that the ledger's revision stays the same.
