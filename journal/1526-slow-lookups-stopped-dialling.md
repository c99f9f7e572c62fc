# Slow lookups of host names kept nodes from connecting

**Found by** an independent test of the operator's tools, run by a model: `ops7-dead-name-starves-dialling` and `ops7-dead-nameserver-blocks-restart`.

**How it showed.** While lookups of one dead machine's name got no answer, the survivors could not dial each other, so `replace` never ended and a short cut stopped every job.
While the first of two name servers was down, a restarted node never rejoined.

**Cause.** Each try to connect began a new lookup, inside a time-out of 1 or 1.5 s. A lookup of 5 s never fitted. It also cannot be cancelled, so those of a dead name filled the loop's threads, and other names waited behind them.

**Fix** (`wire/hosts.py`). A host has one lookup at a time, in a thread of its own, which outlives its caller. If it takes over 0.2 s or fails, the last addresses stand in, unless the name is said not to exist.
Reducers, calls to supervisors and the SDK all connect that way. The ledger's gRPC and etcd have their own resolvers, and are as they were.

**Measured.** Both scripts pass. With the first name server down, two nodes that were restarted in turn were each healthy after about 31 s, and `clippool jobs` answered in 5.5 s.

**Cost.** While lookups are slow, a try may go to a name's previous address. A process's first tries still time out until its first lookup ends.

**Test:** `tests/reducer/test_slow_names.py`.
