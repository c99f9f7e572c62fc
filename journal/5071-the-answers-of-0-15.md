# Freezing the data and the answers of 0.15

**Problem.** The scheduler and the store of rollouts are being replaced. No fixture had a task's lost draws, and nothing compared the fold with a release.

## The comparison

`make_answers.py` draws 48 stories: 96 jobs, about 9,000 single rollouts, 100 redos and 48 `from_job`s. It plays them on two clusters of 0.15.0, and records the answers only if both agree.
`test_same_answers.py` plays the recorded steps. Running 0.15 beside it each time would need a second cluster and the Git history.
Numbers may differ by a part in 10^9, for other processors. Any new or missing field fails, so a release that adds one must name it in `stories.UNLIKE`.

Three bugs were planted in the fold, one at a time, and each failed the test: `n * n` for `n * (n - 1)`, implied losses listed as told, and no `ran_by`.

## The fixture

`make_fixture.py` made `cluster-0.15.tar.xz` with the real 0.15.0, and `drawn_jobs.py` adds these:

- Ten of the stories, stopped part of the way. The test plays the rest on this release, and must get the answers of an unbroken run on 0.15.
- A rollout function's job and a generator's. A killed worker lost draws in both, and a second worker still ran two of those rollouts when the nodes were frozen. One has a redo.
- Four closes that stopped halfway: sealed, accepted by one replica, and accepted by all with no decision, the last also for a task. A `sitecustomize` in the nodes withholds votes, as lost messages would.

## What failed

- **Stories that went on after the upgrade differed, also on 0.15 itself.** A `Client` raises the attempt of a shard whose failure it has sent, even after delivery, and a new one does not. Each step now has its own client.
- **A stalled close left the continuous backup's last round partial,** and `restore` said so. The script now freezes the backup first.
- **A job resumed from a backup lists one `unaccounted` draw** for a rollout with no score, though that rollout had lost a draw of known age before. 0.15 does the same, so the test expects it.
