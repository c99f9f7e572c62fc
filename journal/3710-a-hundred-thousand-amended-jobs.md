# A hundred thousand amended jobs

**Found** while trying the bound that an independent reading of the code, by a model, had asked for. With 100,000 amended jobs on a busy machine, a scrub of the ledger ended in a time-out.

**Cause.** A scrub read all 300,000 keys three times, every 30 s, and began again after any failure. etcd counts every later key of a range for each page, so the work grew with the square of their number.

**Fix.** A round reads the few keys that all jobs need, and 10,000 of the amendments' keys, from where the last round stopped. Rot among 100,000 amendments can so take a quarter of an hour to find.

One run then, of three nodes on four cores of a busy machine, with each job relabelled and shared with one team:

| What | Took |
|---|---|
| Writing them, 200 jobs at most to a transaction | 59 s, and 517 bytes a job |
| A round of the scrub | 2.5 s |
| That team's listing | 2.5 and 3.5 s |
| A node's restart | 7.5 s |
| A backup to a file, and its restore | 19 s and 58 s. All 100,000 came back |
| etcd's own memory | 274 to 428 MiB |

The jobs themselves did not exist. A continuous backup was not run, and it reads every amendment in each round. `ledger/__init__.py` gives the bound of each kind of key.

**Test.** `tests/node/test_stuck_ledger.py`.
