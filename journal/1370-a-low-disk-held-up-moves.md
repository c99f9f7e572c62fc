# A low disk held up every move of its partitions

**Found by** an independent test of the operator's tools, run by a model: `ops3-low-disk-cannot-be-drained`. `drain` and `remove` never ended.

**Cause.** A reducer settled a slot only once it lacked no closed job, but one with a low disk stays out of new jobs. No slot moves beside an unsettled one.

**Fix.** It now follows its siblings to the end, and notes the partitions in which it skipped jobs. Those keep it unhealthy, and are compared again once it has room.
They do not hold up settling: it takes everything while it recovers, so what it skips closed later, on a quorum of the other slots. The model needed no change, since there
a voter may settle at any time, and any request may be lost.

**Rejected unbuilt.** Taking the slot from the unsettled holder frees a drain of that node, but not of its neighbours. Planning around low disks would flap, since losing slots gives them room.

**Test:** `tests/reducer/test_moves_beside_faults.py`.
