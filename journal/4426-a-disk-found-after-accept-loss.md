# A disk that is found after `accept-loss` keeps its own results

Found by an independent test of the operator's tools, run by a model: `ops-found-disk-serves-other-result`. **It is open.**

**How it showed.** Two disks were lost, and a job closed again on the third. One of the two was then put back. Its node gave the first result and the others the second, for good. Its ledger member never caught up.

**Cause.** Replicas compare only which results they have, and nothing ever replaces one. As read, the member also keeps a log with entries that the recovered ledger has written over, since it has the same id.

**What failed.** A reducer moved its folder aside if that was an old copy from before an accepted loss. The nodes then agreed. But a final result that only this disk had now gave 404 on all three, where today all three get it back. So that traded a disagreement for lost data, and was not kept.

**What a fix needs.** Such a disk must give the others what they lack, and only then be set aside, also across a crash. That takes a new record. The runbook has the operator do it. Mending the ledger member alone would make the node look healthy while it disagrees.

**Tests.** `tests/known_issues/test_nodes.py`. The runbook's steps are in `tests/reducer/test_rejoin.py`.
