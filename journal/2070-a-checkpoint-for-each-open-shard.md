# A checkpoint for each open shard, and a save for each score

**Problem.** A shard's scores lived only in its scheduler and its workers until the whole shard was done. Three wrong answers followed. A move forgot preempted
workers' draws. A redo replaced sound workers' draws of shared shards. And starts went to the ledger only every second or two, as counts that named no shard.

## Scores

A rollout is decided once it has a finished draw and no earlier draw of it is still running. It is then saved by itself. A saved rollout that is read back becomes a finished
attempt that started before all others, so the rule that picks draws needed no new case. Shards with saved rollouts stay in the deck until they are dealt, since a
`from_job` that adds rollouts may have 50,000 of them.

Deciding each rollout alone opened one new race, which was found by reasoning. A worker that returns after its lease has run rollouts that others were dealt meanwhile. Their quick
draws have counted, so if its draws replaced their slow ones, quick outcomes would win. Those rollouts now count as started at its return.

## Starts

Only the last option was built. The others were weighed by reasoning.

| Option | Against it |
|---|---|
| Store ahead a lease on the next shards of the deck | Nobody can prove that a leased shard was not dealt, so every move and every resume would widen the interval |
| A bitmap of the rollouts that were dealt | It only grows. A fleet that was drained by SIGTERM would resume with one unknown draw in every open shard |
| A versioned count of draws for each rollout | 4 MB for a job of 1,000,000, in every seal, and it names no worker to wait for |
| A "presumed lost" row in the rollout's cell | Twice the rows, and nothing for jobs that are saved in whole shards |
| **One opaque record for each open shard, in the job's note** | A slot waits for a quorum's write before it starts |

A new scheduler restores the listed attempts as live. If their workers speak, nothing was lost. If not, they fall silent like any other. That removed the roll, the pause
before dealing while it was checked, the rule on missing attempt numbers, and the habit of charging unknown draws to a group's next shards.

An attempt that nobody is left to tell of loses the rollout after its saved ones. It may have started more. Those are dropped because the earlier one was not saved, whatever their own
outcomes, so their reruns are fair. Calling the whole range unknown would give about ten unknown draws for one, with 20 rollouts a shard. Whole shards do need that.

## What the first version got wrong

| Fault | Found by | Repair |
|---|---|---|
| Draws that a lost zone took together with their scheduler were `unaccounted`, for a bias of +0.59 and -0.51 standard errors | `simulate lab` | A checkpoint has the job's age at each start. In a wave the draw is `preempted`, and is aged up to the take-over |
| A replaced scheduler's write succeeded with a lower version, and so was not kept | A review | Replicas refuse a writer that has not seen their highest version, and it loads the job anew. The model in `proofs/` does not cover this |
| A rollout that a lagging replica lacked was taken for redone | Reading the code | A read gives every rollout that any replica has, and the doubtful ones are saved again |
| After a move, draws were ordered by their attempts' numbers, so a generator's backup that was ahead lost its first draw unseen | A random test with sliced loads | They are ordered by the starts in the checkpoint |
| Reports were charged to the worker of their first score, which made intervals 3.9 times as wide after a wave | An older test | A rollout names the worker that it was first dealt to |

The age is too high if saves had been failing for long before the take-over.

## Redos of whole shards

The scheduler keeps the provenance of each whole report that several workers ran, and takes the sound workers' draws from it. A large job's replicas keep no single scores. So
after a move such a shard is `retried`, which is wide but true.

## Generators

A generator cannot pass a rollout that keeps failing. At first its shard was reported short when the map phase ended. That made the shard complete, which took its error out of
`result.failures` and would have stopped a `from_job` from finishing it. It now stays partial: its saved scores count, and its lost draws are saved as pending. So are the draws that a deadline cuts off.
