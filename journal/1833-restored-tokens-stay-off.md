# Restored tokens stay off

**Problem.** A token that was revoked after a backup worked again once that backup was restored into a new cluster. The record of a revocation is in the ledger, which was lost.

| Option | Against it |
|---|---|
| Restore no tokens | Every team and worker needs a new one on the worst day |
| Trust a recent backup | A leak may be the very reason for the restore, minutes after the backup |
| Trust a backup with this cluster's id | A cluster that is rebuilt from its saved folder has the same id and an empty ledger |
| A field `off` on the token | Release 0.9 ignores unknown fields, so its nodes, and its restore of a later backup, would turn the token on |
| **A second list in the ledger, which no reducer reads** | The operator has one more step |

Nothing in a backup can show that no revocation followed it. So it counts as current only if the operator says so, with `--current`. A restore into a cluster that still
has its ledger changes nothing for the tokens that are there. A token that is off in a backup stays off even with `--current`, or two restores in a row would turn it on.

A name can also hold the hash of the token that it is replacing, so that a team changes tokens with no outage. Revocations were already recorded by hash, so one function
drops revoked hashes for `revoke`, `confirm` and `restore` alike.
