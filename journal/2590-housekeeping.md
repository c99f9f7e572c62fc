# Deleting, relabelling and lengthening jobs; quotas; audit lines

**Problem.** A secret in `params` stayed on every disk and in every backup for good. Labels and deadlines could not be changed, one team could fill the cluster, and nothing recorded who did what.

Only the chosen designs were built. The others were ruled out by reasoning, so they have no numbers.

## Where an amendment lives

| Option | Verdict |
|---|---|
| Another register after the result | Any one replica serves a closed job. Reads would need a quorum, and repair would have to compare values, not keys |
| A ledger record, read at each call, as shares were | Every read and listing would wait for the ledger |
| The same record, which each reducer also follows in memory | Chosen for shares, labels and deletion. A read costs one look-up in a dict. Access checks still read the ledger |

The price is that a reducer which is cut off serves the old answer until it is back. A lease would end that, but closed jobs could then not be read without the ledger.

**The deadline is not in that record.** A close would have to read the ledger, and would still race the write. It is a note, like a cancel: a replica takes it only while unsealed, and promises carry it. `proofs/deadline.pml` shows that both rules are needed.
A failed call may leave the note on one replica, from which the scheduler hears of it. The scheduler would then skip its last call, and the job could close at the first deadline with only its quick rollouts. So the host writes the note back to a quorum.

## Erasing

| Option | Verdict |
|---|---|
| A key for each job, which a deletion destroys | Costs every job, and does nothing for stored ones. The key must still be erased from some log |
| Rewrite the segment | Up to 256 MB for one job, and it changes places, which chains of late reports and backups' cursors hold |
| Zero the payloads in place | Chosen. The manifest lists the places first, so a crash leaves no record that looks damaged. The stripe's parity is zeroed before the data, since it could rebuild the secret |

A tombstone is an ordinary `Closed`, so repairs, moves and backups carry it with no new code. The log starts a new file, drops its spares, and writes its open jobs again, at most every 20 s. Spares matter: a reused file keeps its old tail.

A `from_job` copy is not deleted with its source, since it may be another team's result. The answer names the copies.

## Quotas

Counts in heartbeats would let a burst through, and a count in the ledger would put it on each submit's path. So one reducer reserves room for a team's submits, and counts by asking all reducers before it refuses.
The refusal is 403, because the SDK retries a 429 until its time-out.
