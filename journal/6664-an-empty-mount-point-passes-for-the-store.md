# An empty mount point passes for the backup's store

An independent test of the operator's tools, run by a model, found this on 0.16.0. It is not fixed, and [a test](../tests/known_issues/test_unmounted_store.py) is expected to fail.

## How it showed

The nodes restarted in turn, and one came back without the mount of the backup's folder. It took the turn and wrote to the empty mount point. The backup's age stayed under a second, with no problem shown. After every disk was lost, the real store lacked all ten later results, and `restore` exited with 0.

## The cause

`FolderStore` guards only against a folder that does not exist. The shipper takes an empty one for a store that has lost its objects, fills it, and says nothing.
