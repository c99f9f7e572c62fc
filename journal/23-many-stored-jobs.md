# Many stored jobs

## The problem

From 2,000 to 100,000 stored jobs, a restart of all nodes went from 1.9 s to 18 s, a listing from 5 to 36 ms and a
new job from 14 to 26 ms. Those figures came from a busy machine, straight after a fill of 1,000 jobs a second, and
blamed etcd's index without a profile. On ten cores of our own the restart took 10.5 s, and on a quiet machine 6.9 s
straight after the fill and 4.1 s later. The nodes' logs, etcd's log and `perf` divided the 10.5 s as follows.

| Step | Time | Cause | Now |
|---|---|---|---|
| etcd 3.4 builds its index, twice | 4.5 s | 300,000 live keys, and most of the fill's history | 1.1 s |
| Reducers start, once the ledger is up | 2.2 s | Each looked up and archived again every job in its log | 0.1 s |
| etcd reads its log | 0.6 s | It checks every segment that it has kept, up to five | 0.2 s, with two kept |
| etcd opens its file | 0.4 s | | 0.1 s; we changed nothing here |
| Our own check of that log | 0.25 s | A protobuf parse of each record in Python; up to 3.2 s for small entries | 0.1 s, with the loop in C |

The rest is Python's start, an election, and three members doing this at once.

Listing asked for ever longer spans of time, since etcd walks a whole range whatever the limit. After a pause, the
first span that held anything held thousands of jobs. We put the slower new job down to the thorough repair after
each start, which made the same walk for each 1,000 jobs on every reducer; we did not profile that one.

## Options

| | Keys a job | For | Against |
|---|---|---|---|
| Compact sooner, and remember where the last listing ended | 3 | No new format | The old code took 4.1 s when left to settle. Each reducer's first listing still walks everything. |
| **Fold the two indexes into pages** | 1.02 | No promise rests on an index key. Old data is migrated by the ordinary fold. | Start-up still grows, a third as fast. |
| Fold the results too | about 0.05 | A start that hardly grows | "This id is new" stops being one guard on one key. Each new job would read a directory page first, and an old result would come with its neighbours. |
| `GOGC` of 200, 400 or off on etcd | 3 | A third of its start's CPU is the collector | It runs on other cores: 1.15 to 1.8 s to start, against 1.3 s. |

Only the second was built (`ledger/index.py`). A job still writes loose index keys in the transactions that accept
and close it. Each second, the leader's node moves them into pages of 128 to 255 entries. A listing reads loose keys
and pages in one snapshot, behind one fence; it used to pay up to eight. A late entry, from a slow clock or a
restore, is merged into the page that covers its time, so a restore now goes in order of time.

A reducer of the first release would not see folded entries, and would list and repair too little. So the first fold
waits until every node has said that it reads pages. In a rolling upgrade from that code, nothing was folded until
the third node was back, and the listing never changed.

Compaction used to rest 30 times as long as it had worked. Work grows with the history, so at 1,000 jobs a second
each rest would, by our estimate, be longer than the last. It now runs when the ledger has grown by a sixteenth,
which costs the same per
job at any size. A restart then took 2.3 to 2.4 s, or 0.9 s more for each 100,000 jobs. The full walk described below
added to that, and [has its own entry](24-start-up.md). If ledgers of millions become usual, the third option is the next step.

## Copying to an empty disk

The runbook said 160 to 200 jobs a second. An idle cluster copied 4,600, and the reducer was idle for most of the
profile. The copy was a chain of look-up, fetch and synced write for 50 jobs at a time, so on a loaded machine it
went at the pace of the queues. Now a page is looked up at once, and two lanes each fetch up to 128 jobs. With 7,000
jobs of 500 shards, and the whole cluster and a saturating client on two cores, the copy went from 18.3 to 6.4 s (one
run each). An idle cluster gains little or nothing.

Reading that loop showed **a wrong answer from `/healthz`**. A repair stops at the first page that lacks nothing.
After one failed ledger call or a restart, that was a page which it had just filled itself. The node then reported
well while the thorough repair was still fetching older jobs, and the runbook lets an operator replace the next disk
on that word. The seeded simulation never has a second page. Our first fix left a marker file beside the archive while a
repair was unfinished. A review got past it with a newly closed job, so those set the marker too. The independent
check then got past it twice more: a restore or a slow clock puts new jobs behind old ones, and a damaged archive was
refilled with `/healthz` at 200. Stopping early was the mistake. A start, and a lost archive, now walk every job whose
reports are kept, and the marker is gone. That costs restart time, which the figures above do not include.
`tests/reducer/test_keeper.py` stages each case.

## A commit's cost

`experiments/ledger_shape.py` times etcd alone, with requests encoded beforehand. Medians of two runs, the second
with `GOGC=400`, in ms:

| Shape | One close | 198 closes from nine connections |
|---|---|---|
| Ours: nested, two guards | 2.2, 2.3 | 11.9, 11.8 |
| One guard | 2.2, 2.3 | 11.6, 11.2 |
| Not nested, one guard | 2.2, 2.2 | 10.9, 10.6 |
| The result alone: no guard, index entry or removal of the open entry | 2.1, 2.1 | 6.1, 6.5 |
| A transaction that stores nothing | 2.0, 2.1 | 3.3, 3.6 |

A lone commit is all consensus: an fsync takes 0.4 ms here, and the shape adds 0.2. In three runs of each setting,
the burst took 11.4 to 12.7 ms by default, 10.7 to 12.1 with `--backend-batch-interval=20ms` (up to five times the
syncs of its file), 12.9 to 13.3 with 1 s, and 11.8 to 12.2 with `GOMAXPROCS=2`, whose p90 was 5 ms worse. We changed
nothing. Writing the index entry and removing the open one in a later commit could save up to 5 ms of a burst. But a
repair could then not see a job that had just closed, which is when it has only two copies.

## Wrong guesses

- We expected our check of etcd's log to be a main cause. Batched entries are large, so it was 0.25 s. The C loop
  earns its place on an idle cluster's log, which is all fences; we timed it only on the large entries.
- We compared 2,000 and 100,000 jobs minutes apart, and read the machine's noise as growth: the same new job took 6
  to 12 ms. The benchmark now has two clusters take turns.
- The first fold imported numpy into the supervisor, which put 0.12 s in front of every start.
