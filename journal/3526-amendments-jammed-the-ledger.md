# Many labels at once jammed the ledger

**Found** by an independent test of the guards and of what the code assumes of etcd, run by a model: `contract-parallel-amendments-collapse` and `guards-many-labels-jam-ledger`. Of 500 calls, over nine in ten failed after 30 s.

**Cause.** Each amendment guards one counter, so n at once cost about n * n / 2 transactions.

**Fix.** A process makes its amendments in turn. It asks whether the caller still waits before that, so a slow client holds up nobody. Teams do not yet take turns.

**Test.** `tests/node/test_stuck_ledger.py`.
