# A reading of the last changes before 0.16

Someone who wrote none of them read every change to `src/` since `50986bb0`, and aimed faults at the scheduler's in virtual time. Nothing in `src/` was changed.

## Workers that are never compared

One worker fails every draw. Each has 8 slots, a load takes 5 s, and a draw 1 s. Each row is one seed, with 12 checkpoints of 100 rollouts unless it says otherwise.

| Sweep | Its scores that count | Convicted | Longest wait of a finished job |
|---|---|---|---|
| 4 workers, 2 teams | 304 of 1,200 | No | 61 s |
| The same with `replicate:3` | 532 | No | 86 s |
| The same with no `affinity` | 0 | Yes | 2 s |
| 6 workers, 3 teams, 18 checkpoints | 298 of 1,800 | No | 60 s |
| 5, 6, 8 or 12 workers, 2 teams, 3 checkpoints a worker | 0 | Yes | 11 to 63 s |
| 4 workers, `max_running` 4 | 325 of 1,200 | No | 114 s |
| The same with `max_running` 8 | 0 | Yes | 13 s |
| 4 workers, 40 checkpoints of 12 rollouts | 146 of 480 | No | 124 s |
| 4 workers, 20 checkpoints of 20 rollouts | 0 | Yes | 59 s |

`affinity` chooses the owner by fair shares before it looks for a claim that lacks peers, so a team with two workers never gets a third. Its jobs wait all the same.
A fix would let vetting outrank fair shares, and spread a small job's draws over its peers. Both change a mechanism, so these are known issues.

## Two more faults of vetting

- **A new leader asks for less proof.** It has timed no load, so it takes 4 compared draws in place of 80. A worker that fails half of its passes kept about 80 scores in 4 of 15 takeovers that came 11 to 13 s into a sweep. In the one that was tried again with the old leader's time of a load, it kept none. So that time should be stored with the accounts.
- **A worker that waits for peers is dealt nothing.** With loads of 30 s, an urgent job of 3 s that only this worker could run took 266 s.

## What held

- No job hung, and no sound worker was convicted, in 273 random fleets of 1 to 7 workers. They had needs, teams, priorities, deaths, drains, cancels and new leaders.
- Lists and generators ran no rollout twice under `max_running` and new leaders.
- These were only read, and no fault was seen: batched takeover, the shared index of runners, meters' write-backs, version ties, lending, the C passes, drains, Inspect's models and the witness.
- Each dropped fallback served only a message between two releases. None read a log, an archive, a backup or a spool.

## Tests that had never failed

| Test | Planted bugs that it caught |
|---|---|
| `test_adopting.py` | 4 of 8. It missed neighbouring jobs with the same rollout (twice), a shared `max_attempts` and a shared weight of samples. With two more tests it catches all 8 |
| `test_after_a_costly_turn_loading_has_the_core_for_a_while` | 3 of 3 |
| `test_only_the_draws_that_a_redo_cuts_off_are_unmetered` | 3 of 3 |

## New seeds of the seeded net

Two of 170 failed.

- `--kind placed --replay 740043` waits on itself, as it did at `50986bb0`. Its cluster takes 3 open jobs. Its teams repeat refused submits, and it cancels a hopeless job only once they are done.
- `--kind tasks --replay 750024` never finishes reading a closed job. The read advances, but that seed makes slices so small that it outlasts the time-out of the net's client.
