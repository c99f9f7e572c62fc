# Are the checks still as strict?

This follows 5400 and 5401. It covers the models, the checker and the scheduler's harnesses from `43d4eea6`, and each change to an existing test, oracle or promise from `a0584c2e` to `d05c4338`.
The reviewer wrote none of them, but did write the fix in the second row below.

## Looser, and it hid a fault

| Check | What it let through | Now |
|---|---|---|
| `Agents.audit` skipped all rows that are `cut_short`, which a dead worker's are | Since `89f956d7`, a new leader took a dead generator for a list. It listed 19 lost draws where 2 were granted, and some had ages. Seed 15 of the net showed it, and CI runs 12 | Fixed in `fdeb8d3c`. The audit skips only summaries, and an existing test then failed without that fix |
| `57e959e2` let a list's row have an age with no grant, as it "had no seat" | No worker in the net ever lacks seats. Those rollouts had been put behind a running list by a redo or a takeover. It only replayed them, yet they were listed as lost if it failed: 11 in one seed | Fixed in `5c74ea57`, and the allowance is gone. Narrowing it had changed nothing. Asking which runs needed it found the fault |
| The known issue of a generator that reads no seeds was dropped | Its test passed, but `len(shard.rollout_seeds)` or a `map` gave the same wrong answer | Those two are fixed. With the seeds in a variable, it is a known issue again |
| The test that an Inspect worker lets go of models now gives each job an affinity | With none, one process keeps every model | A known issue |

## Looser, and restored

Each passes in its strict form.

| Check | What had changed |
|---|---|
| `outcome` in `worker/parts/leader.py` | It hid a hand-back's cause, which decides whether a limit slows down |
| The invariant on seats | It excused any unseated draw that was lost with others. Now only a run's follower, for one turn |
| The net's close by budget | It asked the source's own `has_reached` |
| The net's victims of preemption | They could precede the job that preempts by 15 s, which is longer than the faults last |
| `test_long_uris` | It counted scores and skipped the oracle. It now runs all of it, and short `uri`s must stay |
| `test_time_left` | It left out a hold for a cross-check, and that hold was a fault |
| `test_pooler`, `test_admission` | Any pause for an exact one, and 4,000 submits for 1,000. The refusal comes after 762 |

## Rightly changed

| Change | Why |
|---|---|
| The power cut (`f8584c43`) | The ledger's code is unchanged, each state still has one exact answer, and the state that failed has its own case |
| The checker | It drops allowances for old releases, and so is stricter. A redo with no answer is believed only of a job that never closed, and only if a generation shows it |
| `test_teams`, `79345267`, `a0dcfd12`, `a0584c2e` | Tickets are gone, `test_traces` checks `errors`, and the rest is set-up |
| Bets on scatter pay less than 1 when scores are missing | That can only convict fewer |
| A split write in `test_resumed_losses` | The last write races its own seal. The result is asserted as before |
| Dropped known issues | Their eight expected failures pass in their old text, and those of steering moved unchanged. The stall of 90 s, the slow worker under a limit and the sound convict had none, and have new tests |

`docs/promises.md` and `test_chaos.py` are unchanged. `docs/limits.md` now says that `uri`s can be left out, as 0.15 did.

Nine mistakes were planted under `tests/scheduler`, and each was found: a grant or a receipt before its save, a lost draw denied, a denial by an old `Hello`, an age too great, a job over too soon,
no lease, swapped scores, and an age for a denied draw. The harness itself found seven. Its audit does not look at draws that never began, and is off for mixed fleets. The labs skip the invariants.

## Changes of protocol with no model

`proofs/` has not changed since `a0584c2e`. None of these came with a model:

- Readers see only what a quorum holds (`adea3495`, `ff3294cc`), and a replica that changed after its seal does not answer.
- `NO_ROOM`, and a row that is sent again without its text (`fccb8d3a`, `0521d74c`). It needed a new rule for ties (`868dff8a`), which a model would have asked for.
- Draws that are granted after they ran (`89f956d7`). `runs.pml` has only generators. Both faults above were here.
- Meters, and the close by budget (`ed3ef062`), and permits of a rate (`7ce36900`).
- Priorities, a cancel by label, and drains (`5d151460`). Each has since shown a fault after a cut.
- Preemption (`7128d15c`), pinned leaders (`656b18a7`), and the waits in a `Hello` (`97ea657a`).

Earlier, `redone_worker_keeps_no_age` went with `draws.pml`. Only tests check it now. The five mistakes that were planted in the models since `43d4eea6` each break their rule.

## Gaps in the net's oracle

About 250 schedules, most with seeds beyond CI's, gave three more failures. By their traces the oracle is wrong in each, and it is left as it was.

- A list's call of 260 s outlasts `FINISH_S` (tasks, seed 59).
- A grant that joins a running list is taken for one that never began (placed, seed 28).
- `_turned_up_later` dates a score by its draw's first verdict, which may be a fenced leader's denial (placed, seed 20).

## Not checked

- The whole suite, the chaos test and the large models were not run. Tests that are only new were not audited.
- A takeover in the one turn between an unseated draw's grant and its end. By reading, it may then be denied though it ran.
- Whether a grant that joins a running list favours long calls.
