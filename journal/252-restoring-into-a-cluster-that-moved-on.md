# Restoring into a cluster that has moved on

## A cleared ban came back

Restore wrote each verdict whose key was absent, and a clear is a deletion. Skipping verdicts when the backup is of the same cluster
would mend the reported case, but not a restore that is repeated in a new cluster. So a clear leaves its time under `cleared/`, a
backup holds those too, and the latest record of a worker wins. A separate key, and not a third kind of verdict, lets 0.4 nodes run
beside it. Clears from before 0.5 left nothing, so they can still be undone.

Named tokens joined the backup, and have the same trap with worse results. A revocation leaves the token's hash under `revoked/`.
A hash is never valid again, so that needs no time.

## Expired reports read as none

A backup has no reports for a job whose reports had expired. In a cluster that keeps them longer, the replicas refused the result
for lack of the reports that its digest names, and `/reports` answered 200 with an empty list.

| Option | Against |
|---|---|
| Restore it with the digest of no reports | An earlier backup that has them could no longer give them back |
| A flag in the closed job | A new stored field, which misses the same case after `keep_reports_s` is raised, and after a migration |
| Answer 410 when every holder knows the job as closed and lacks them | With a holder down, the answer is 503 |

The third covers every way to lose them, and 503 is true while a holder is silent. The accept now carries the empty set of reports,
which 0.4 replicas take too.

## A listing that seemed short

Once, after 600 submits with 60 kB of labels each, a listing seemed to hold about 448 and was not `partial`. That did not repeat, on
0.4.0 or since: with 64 submitters and two reducers a node, all 600 were accepted and listed, while open, while closing, once closed,
and by label. By the code, an answer that is dropped for its size counts as no answer, which sets `partial`. The cause is not known;
refused submits would explain it. The test stays, and compares a listing with the submits that were accepted.
