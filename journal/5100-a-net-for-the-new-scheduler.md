# A net for the new scheduler, and ages that are out of date

## The problem

All 75 seeded schedules of single rollouts passed with `lost_draws` returning nothing, because no test knew what a worker had really begun.
The new path has five parts that were written apart: the worker, the gate, the cell, the store and the close. Each was tested against a stand-in for its neighbours.

## The net

`tests/seeded/cells/` runs all five in the seeded cluster. Only the workers' processes and their connections are new stand-ins.

| When | What is held against the truth |
|---|---|
| After each turn, answer and step | `Cell.check`, and the worker's own `check` |
| As a worker hears a grant or a receipt, and four times a second | No quorum of today's voters lacks that row. No draw is granted twice, or to another team's worker |
| For each row of a result | Its worker, score, `uri`, length and age. No denied draw began. A living worker's draw is lost only for a reason |
| For each result | The listing and the figures equal a plain reading of those rows, through any `from_job`. Every node gives the same |

Checking a quorum as the worker hears is what makes it sharp. Waiting for the harm to reach a result needs a takeover and a seal that both miss the row.

The oracle allows four things that a first version refused:

- **A failure is held back for 0.5 to 2 s** in a job with `score_on_error`, and frames meanwhile say that its draw still runs. So its age can be that much greater than its function ran. Its stored length grows likewise, so the comparison stays fair. A time-out is held too, even with no `score_on_timeout`.
- **A cancel does not wait for a ban's redo,** so a cancelled result may list a banned worker's scores.
- **A redo that names a shard drops the lost draws that the shard took over** by `from_job`, though the job's own stay. Leaving out the worker of such a score drops that worker's losses, and makes the others unknown, as in 0.15.
- **`rollouts_run` lacks trials,** and draws that were not heard to start before a cancel.

A living worker's draws may also be lost while messages between nodes are dropped or late, or two leaders both reach all replicas. Kills, pauses, cuts and moves excuse nothing.

The scripted histories first muted 95% of a kind of message, and slept. Half of them then missed their event on some seed. They now drop all, wait for the rows that they need, and assert that the event happened.

A schedule takes 4 s of one core, of which leaders and their checks take about a sixth. The rest is the cluster's ticks and recoveries.

## Ages that are out of date

An age says that a draw had not ended when its worker was last heard. Beside a later score of that worker it is a lie of omission: the quick draws count, and the slow ones look young.
We knew of one way to get there. The net met it in one of its first twelve seeds, and reading the code for its cause gave four more:

| How a score got beside an old age | Now |
|---|---|
| One replica missed writes, and the other restarted | A claim or a seal believes a replica's ages of a runner only if it has all of that runner's scores |
| A replica copied the score from another | It forgets that runner's ages |
| A leader wrote the score back | The write says which ages to forget, as NaN |
| The writer repeated a batch, and had dropped its ages | It keeps ages until they are saved |
| The writer cut a batch, and dropped its ages | The first part says which to forget, and the last brings them |

| Option | Why not |
|---|---|
| Forget all of a job's ages at any gap | Replicas mostly differ by the write that is under way, so an ordinary takeover could make a whole zone's draws `unaccounted` |
| Give each row and age the number of its turn, and believe no age that is older than its runner's last score | It is exact, and needs none of the five rules. But it adds 4 bytes to every stored row, and a pass over all scores to every claim |
| **By runner, in the rare paths** | Chosen. A replica's usual write does nothing more. The writer's turn took 1.9 to 2.8 ms against 1.8 to 2.3, on a busy machine |

The first two were argued, not built. One case is left, which the second would close: a write that is overtaken by a copy of later scores puts old ages back.
They are believed only if that replica then misses the later write, and the other has restarted. It is in `tests/known_issues/test_ages.py`.

A lost draw whose worker's other score turns up later, from a disk that its leader could not read, also keeps its age.

## What it found

After that fix, about 750 random schedules broke no promise. Two more showed rules of 0.15 that the oracle lacked, which are in the list above.

## What it does not cover

Workers that outlive a restore, since the seeded cluster has no backups. Sockets, `FleetLink` itself, tokens, and processes that freeze. Workers that lie. Whether an `unaccounted` draw had to be so, outside the histories.
