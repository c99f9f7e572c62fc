# An empty mount point passes for the backup's store

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-unmounted-store-looks-fresh`.

## How it showed

The nodes restarted in turn, and one came back without the mount of the backup's folder. It took the turn and wrote to the empty mount point. The backup's age stayed under a second, with no problem shown. After every disk was lost, the real store lacked all ten later results, and `restore` exited with 0.

## The cause

`FolderStore` guards only against a folder that does not exist. The shipper takes an empty one for a store that has lost its objects, fills it, and says nothing.

## The fix

Only a series' first writer makes its folder, and the ledger records that. Any later writer that lacks the folder fails, says so, and passes the turn on. The keepers' memory stands in while the ledger is down. A store that was emptied on purpose looks just like a missing mount, so its operator makes the series' folder. One that was seen to be deleted and made anew is filled again, since a mount point does not vanish.

If the very first writer lacks the mount, the others fail only when they get the turn.

The test is `tests/backup/test_unmounted_store.py`.
