# A restore during an upgrade from 0.6 could hide a loss

**Found by** a check of the fields that [941](941-a-move-forgot-a-doubt.md) to [944](944-a-restore-forgot-a-loss.md) added with no format.

**Checked.** Releases 0.5.1, 0.6.0 and 0.7.0 each decoded today's `Donation`, `Fetched`, `Ack`, `FetchedItems`, `Listing`, `Restore`, `Manifest` and `ChainLink`, as far as they have them, with those fields set.
By reading, an old node that ignores one acts as it did before, which a gate would not change.

**One was not safe.** `restore` counted an old node as having noted a loss that it ignores. Such a job is now left out, and named, until every node knows format 5.

**Test:** `tests/node/test_backup_late.py`.
