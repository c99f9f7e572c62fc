# The tests that changed for 0.7

A model that wrote none of them read each test, harness, model instance and checker rule that changed or went since 0.6.0 (`fb47066`).
It planted no bugs, and did not run Spin. Each restored test ran once on today's code.

## Since 0.6.0

| Change | Verdict |
|---|---|
| The checker and the seeded oracle excuse a redone worker's earlier reports from "the lowest attempt, then the earliest" | The rule is documented, but the excuse also covered two reports of that one worker and generation. **Weaker, and restored** for those |
| An interrupted `remove` gets SIGKILL for SIGINT | Stricter about the second run, but nothing tested Ctrl-C any more. **Weaker, and restored:** both signals |
| `test_a_new_job_with_many_reports_is_neither_sent_again_nor_outbid...` pins format 4 | Outdated: its silent peers are gone with [1030](1030-a-large-proposal-travelled-in-one-frame.md), and it fails at format 5. But nothing held a slow transfer to the same. **Weaker, and restored** in `test_parcels.py` |
| The script `operator2-crash-loop-as-printed` | [1124](1124-the-upgrade-of-a-crash-loop-waited.md) is right that the old one cannot pass, and the new one also checks the reports. But it cut the crashes from 45 s to 30 s, took any crash for the intended one, and read only the first node's advice. **Weaker, and restored** as `strict-crash-loop-as-printed`, which passes |
| `test_a_move_keeps_a_silent_leaver...` waits for the advice to give a node up | The advice now takes 20 s of silence, but the wait had no limit. **Weaker, and restored:** 2 s more than before |
| A late copy of `close` or `clear`; a proposal that can be neither won nor withdrawn; a slot that moved twice | The old ones asked for what is wrong or cannot be told apart. Their replacements are as strict |
| The other known issues that moved | As strict, or stricter |
| Intervals where all rollouts agree; `verify` of an earlier estimator; estimator 6; a file of one epoch; Inspect's `reducer`; etcd after 3.5; a spool's timer; WAIT for a silent earlier holder | Outdated by documented changes. The new assertions are as exact |
| `wait_for_copies`; expiry that starts after the first backup; the scripted fleet; the checker's spool workers | Set-up only |
| The seeded simulation | Stricter about 429 and `accept-loss`. A third of jobs now get a plain `close` in place of one with a generation, and a redo of a worker with no report may be refused ([907](907-a-redo-of-a-mistyped-worker.md)). No seed or limit changed |
| The Spin model | No instance or planted bug went, and no older one left the tests. `everyone_recovers` excuses fewer disks |

## "Looser, and left so", from [81](81-changed-tests.md)

The failing ones are strict xfails in `tests/known_issues/test_older_checks.py`.

| Row | Now |
|---|---|
| No job's backups cost 5% | Restored, for each of the 8 seeds. The most is 3.9% |
| `remove` waits for a stand-in whose copy is blocked | Restored in `test_stand_in.py`. It waits, but its message no longer names the stand-in |
| A lost page takes at most 30 jobs | **Fails.** A page of 16 kB takes 49 small jobs' reports. The trial loses a page of every file, and took 1, 61 and 116 of 1,500 jobs (seed 1). It keeps its limit |
| 300 quick schedules | `test_seeded.py` has 300 again |
| Four behaviours of the old reducer | Their mechanism is gone. Judged from the row's description |
| The liar of two workers in a far group is cut | **Fails** in the same 2 of 6 cases. The interval holds the truth |
| The honest workers' mean is met to 1e-6 | **Fails.** It is off by 2e-4. Fixed in [1310](1310-a-large-workers-lowest-ids.md) |
| `steps.py` checks each threshold | The estimator no longer carries those spans. The search tests the bound itself |
| A repeated late report takes no space | **Fails.** It is stored again, and read once. Fixed in [1232](1232-a-looping-worker-on-a-closed-job.md) |
| Nodes go back after damage, and after one was given up | Restored in `test_going_back.py`, with one node still old. It passed on 0.5.1 and 0.6.0, and the suite runs 0.6.0. No archive is set aside any more, so a page is zeroed instead |
| A peek copies one slice at a time | Restored |
