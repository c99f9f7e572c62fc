# A nonce for each submit, and a redo that keeps a worker out

## An earlier run that passed for the client's own

[241](241-a-second-run-under-one-id.md) told a client's own closed job from an earlier run by time. After an unanswered try, a run
that had closed in the last 10 minutes, and was shorter than the outage, passed. The test of it had to sleep 5 s to stay out of that
gap. Without the sleep it got no `Conflict`, which for a user is the other run's number.

Each entry already had a nonce, which the serving node drew to tell its write from a twin's. Now the client may choose it, so any
node answers 201 to every try of the submit that made the job. No clock is read, and no stored or peer format changes.

| How the nonce travels | Beside a 0.4.0 node |
|---|---|
| A query parameter | Refused with 400, so the client needs a second path that sends it again without |
| A field of the spec | Refused, and it would be stored and compared |
| **A last field of the stream's `Call`, and a header over plain HTTP** | Ignored. That node answers a repeat with 200 |

The node hashes the nonce with the body. Otherwise a repeat with another spec would get 201, and skip the comparison of specs.

Every doubt now ends in `Conflict`, never in a number. It raises needlessly in two cases, both when the job closes between a lost
answer and its repeat: another client had created the job, or a 0.4.0 node served one of the tries.

## A redone worker ran its shards again

`redo --worker X` voided X's reports, and the scheduler dealt the shards to whoever asked, X too.

| Option | Fault |
|---|---|
| Avoid the workers in `redone`, which needs no new field | Those are whoever had the voided reports. A redo of shards would shut out a sound fleet |
| Keep X from just the voided shards | The deck is drawn at random, which the test of reputation relies on. It would need skipping, and X would still add to a job whose team distrusts it |
| **Record the named workers in the decision, and add them to the job's `Eligibility`** | A job that only X can run waits, and says so |

It is the rule of `without_workers`. A scheduler reads the names with the reports, so they hold before any voided shard is dealt,
and after a move. The field is written only once every node knows format 3. The scheduler's own redos, for a conviction or a ban,
are left out: a verdict can be lifted, and a job whose workers were banned and then cleared would otherwise starve.
