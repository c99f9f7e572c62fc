# A deposed leader's rows came back

**Found by** independent tests of the leaders and of the table of draws, each run by a model.

| Script | How it showed |
|---|---|
| `rows-listed-scores-change-after-heal` | After a cut healed, 151 to 197 of a held job's 1,200 listed scores changed |
| `leader-cut-leader-keeps-quick-scores` | The draws that ended just after a cut counted, and their slow neighbours stayed lost: up to 0.75 for a truth of 0.5 |
| `leader-split-leaves-false-losses` | After a split of five nodes, old losses beat the grants of draws that still ran: 0.78 [0.70, 0.84] for 0.5 |

**The cause.** A leader that was cut off went on writing to the replicas that it reached. When those came back, their rows were merged like any others, and the later stage won.

**The fix** is [6101](6101-what-a-new-leader-did-not-read.md).

**The tests.** The seeded net's checker had let this pass. It excused a score "that lay unsaved where the verdict's leader could not see", and one history even expected such scores to count.
That excuse is gone, and each row of a result must now be the first end that was saved (`changed end`), and of no epoch before one that read the draw as open (`older end`).
On 0.16, the history `ScoresOnOneDiskReturnAfterTheirReruns` breaks the first, and `LossesOnOneDiskReturnWhileTheirDrawsRun` the second.
`tests/reducer/test_deposed_leaders.py` brings stale replicas back by anti-entropy, a seal, a read, a claim, a restart and a move, among three replicas and among five.

**Two known issues had the same cause.** A job could count two versions of the code, and a lost leader's grant could hide a later score. Their tests are now in `tests/scheduler/test_deposed_rows.py`, where the lone replica takes a real copy.
`leaders.pml` now holds even if a leader gives up a silent worker. Its planted bugs `ANY_GRANT_TIES` and `NEW_LEADER_SPENDS_AFRESH` needed such a row, break nothing any more, and are gone.
