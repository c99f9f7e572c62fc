# A team's rollout is one row of the table of draws

## The problem

A replica had two stores of single rollouts. Workers' draws were rows ([5010](5010-how-a-replica-holds-draws.md)). Those from the SDK, HTTP, older logs, a `from_job`
and a restore were cells beside the whole reports, with their `uri`s in a third store ([5030](5030-uris-as-a-column.md)). So only workers' jobs could be sealed by reference and folded by columns, and a resumed job was a mixture.

## The options

| Option | Why not, or why |
|---|---|
| Send a `Write` of epoch 0, as 5010 planned | It needs a second set of verdicts, and a way back to packed rows for late rollouts, relays and fences. Not built |
| A listed loss as a LOST row before its score | An attempt of 0 may list three losses, so the attempt cannot be the draw's number. A rival's rows would have to win or lose together |
| Keep each row's `Provenance` as its runner | It loses nothing, but costs an object for each rollout that lost a draw, at every fold. It is used only for what a team cannot say |
| **Frames stay as they are. A replica keeps each rollout as one *sent row*, with its lost draws in its trace** | One reader serves frames, 0.15's logs, copies, restores and `from_job` |

## The rules

- **Rivals.** All are kept, but for one runner's own, of which the best stays. So nothing is thinned, and no quorum is asked. Memory limits count them, past three rows a rollout.
- **Order.** Not outdated, then the lowest attempt, then the earliest stamp. Rivals in one frame get consecutive stamps, so a copy or a resend cannot change their order.
- **Redos** drop the void rows and mark the outdated ones, on every replica and in every copy that arrives later. Leaving them in, as for a leader's rows, would make each arrival after a redo read the whole table to count the complete rollouts.
- **A winner goes with a redo** if the redone worker has a rival. `rivals.pml` with `ROWS` finds that worker's saved row counting if it does not.
- **A `from_job`** inherits a leader's rows with epoch 0, and a team's as sent rows. What came last after a redo is marked in its source, which mends [4345](4345-a-from-job-promotes-a-redone-report.md).

## Checks against 0.15

- With that mark switched off, all 48 recorded stories gave 0.15's answers, and so did 99 new ones. With it, three of the 48 differ from one step on, where a sound rerun now beats the redone worker. `stories.MENDED_FROM` names them.
- A vote that 0.15 logged names its cells only by their digest. We replayed 60 random logs that 0.15 itself wrote, with rivals, lists and redos. At first 38 failed: a pending rollout that came with a `uri` had left a hash in its cell. All 60 now replay.
- The fold of sent rows gives the same bytes as the fold of packed rollouts, on 120 random jobs.

## What each change gained

One SDK worker sent 25 jobs of 40,000 timed rollouts to three reducers. All shared four cores of a machine whose load was 45 to 60 on 32. A range is that of three
alternating runs, or of two in the last two rows. CPU is the sum over the three reducers. Memory is the growth of one's peak, which reads about 8 bytes low: the table itself has 44 bytes and the `uri`'s 37.

| For one rollout | Reducers, µs | With no `uri` | SDK, µs | Memory, bytes |
|---|---|---|---|---|
| 0.15, in one run | 17.4 | | 4.0 | |
| Cells, with a column of `uri`s | 4.1 to 4.9 | 1.5 to 2.2 | 3.8 to 4.0 | 93 to 95 |
| Rows, and an SDK that packs `uri`s by columns | 4.3 to 4.4 | 2.3 to 2.5 | 1.7 to 1.8 | 92 to 94 |
| The receiver packs 5,000 at once, not 1,000, with no Python function for each | 3.0 to 3.5 | 1.2 to 1.8 | 1.6 to 1.8 | 101 to 103 |
| The room for links is freed if no row needed one | 2.5, 3.3 | 1.1, 1.5 | 1.4, 1.7 | 89, 89 |
| The first large part foretells the room for text | 3.2, 3.3 | | 1.7, 1.7 | 78, 80 |

A frame of 2,000 whole reports took a replica 40 and 46 µs before, and 42 and 43 after. Rows alone made saving no quicker. Their gain is at the close. The aim of 1 µs is missed. With a `uri`, the receiver takes 0.18 µs to decode an object for each rollout and 0.48 to pack it,
and each replica about 0.38 to place it. Sending rows in the frames would save part of that, but needs a new message from the SDK and a second set of verdicts.

Making the rows that a `from_job` inherits takes 0.5 s of CPU for a million of a leader's, where it took 4 s, and 1.4 s for a team's. Those still pass through packed rollouts, to be ranked with the late ones.

## What went wrong

- A ban left the ages of the banned worker's lost draws in the rows that came from 0.15 or from a backup. A redo now rewrites those lists (`RedoDecision.takes_ages`). 0.15's own redos do not, so their digests hold.
- Under `replicate:2`, a resumed job was 0.0072 ± 0.0016 too low over 30 seeds. A copy behind an open draw was dropped if it had scored, and kept with its age if it still ran. Now both are dropped, and the error is +0.001 ± 0.0017.
- A resumed job learned its lengths from the inherited rows. On a fleet that was far slower, it then stopped every draw as hung. It now learns lengths only from its own.
- A page of rollouts was cut only between blocks of 64, so long lists of lost draws made it too large.

## What is left

- A frame of one rollout costs a replica 0.13 ms of numpy calls. Frames are gathered under load, so this shows only when the cluster is idle.
- Packed rollouts remain as frames, as late reports, in backups, in 0.15's results, and as the view that `GET /reports` reads. So `fold.py` stays, and also folds a job that has both whole reports and rollouts.
- A restore gives a leader's draws back as sent rows, with their lost draws, since old disks reuse draws' numbers. Such a job folds by that slower way.
- Both known issues on a redone worker's whole report stay. Keeping such a report in a cancelled job would show it in place of its rerun.

## Old tests

| Old test | Now |
|---|---|
| `scheduler/test_resumed_ages.py`, all six | `cell/test_resumed.py`, with the same seeds and limits. Among copies, the first draw is now the one with the lowest number, and not the first to start. The top-up has no case for whole reports, which no scheduler saves |
| `worker/test_resumed_draws.py` | Unchanged |
| `reducer/test_resumed_losses.py`, all six | The same file and scenarios, on rows. A redone worker's own lost draws all stay, with no age; a checkpoint used to drop the one of shard 1 |
| `reducer/test_large_take_over.py` | Unchanged |
| `known_issues/test_resumed_jobs.py`: a redone worker's old report | `test_ended_rows.py::test_a_redone_workers_old_report_still_comes_last_in_each_later_job` |
| The same: a ban in a `from_job` | `test_resumed_losses.py::test_a_redo_of_an_inherited_stand_in_leaves_the_preemption_as_it_was` |
| `known_issues/test_calls.py` | Unchanged, and still expected to fail |
| `protocol/test_rollout_cells.py` | `test_rollout_frames.py`. No table grows by cells, so it no longer checks that columns move |
| `protocol/test_uri_column.py`: the index of `uri`s, and the fuzz of its C | Both are deleted. `test_sent_rows.py` checks and fuzzes the text in rows, also under AddressSanitizer |
| `reducer/test_uris.py`: a redo erases void `uri`s | They leave the table at once, and their memory is freed once it is most of the text: `test_the_memory_of_void_uris_is_freed` |
| `test_ended_rows.py`, `test_races_with_reports.py`, `test_held_draws.py`, `test_drawn.py`, `backup/test_open_draws.py` | The same checks, which read rows in place of cells |
| `seeded/singles.py` | It reads every page of a listing, since small slices now cut one |
