# A restore during an upgrade left shares on

Found by an independent test of the fixes to backups, run by a model, which read it. It has no script.

**How it showed.** Until every node ran 0.13, a restore turned on the backup's shares, any of which may have been withdrawn, and said nothing.

**Cause.** Turning them off needs format 11, and was skipped before it.

**Fix.** Shared jobs then wait for the upgrade's end, as jobs do that some node cannot read. `restore` names them and exits with 1. `--current` restores them at once.

**Test.** `tests/backup/test_shares_in_upgrade.py`.
