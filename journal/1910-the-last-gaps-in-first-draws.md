# The last gaps in "the first draw counts, or is shown as lost"

Entry 1870 left five gaps, and a review of its changes found three more. They were checked only in virtual time and in unit tests, and the size of no bias was measured.

| Gap | Outcome |
|---|---|
| A redo dropped the sound workers' lost draws | Fixed. The scheduler remembers each report's losses, and the rerun lists them again. |
| A redo drops the sound workers' finished draws | Open |
| A report overtook another reporter's `fail` | Fixed within a client, whose reporters now share what they remember. |
| The roll left out reports that were decided but unsaved | Fixed. If their worker went with the scheduler, their reruns passed for first draws. An upgrade holds reports unsaved for long. |
| Of two schedulers' reports, the lower attempt won, and could hide the other's lost draws | Fixed. A conflicting shard of a job with a task counts as `retried`, and the checker allows such a flag only then. |
| A task's own SIGTERM handler hid the signal, so scores counted after its subprocesses were ended | Fixed for `signal.signal`. Open for asyncio's handlers, which also take the wakeup socket. |
| Starts are stored late | Open |
| Lost draws cannot be saved during an upgrade | Open |
| A generator cannot pass a rollout that keeps failing | Open |

**Does a redo bias anything?** Not for the shards that the bad worker was dealt first: they were chosen before any outcome existed. But it joins another worker's shard
*because* a draw there was lost or slow, so those shards are chosen by their outcomes, and a fresh run swaps them for ordinary ones.

- Calling every shared shard `retried` would be sound, and was rejected. With each shard spread over 20 workers, a conviction would make up to 20 times that worker's share unknown.
- The right cure is to keep the sound draws, and run only the bad worker's again. A report would have to say who ran which rollout, and could mix generations. That changes the protocol.
- Keeping the losses needs neither. After a move the scheduler reads them from the saved reports, which do not say whose they were, so it keeps them all.

**Stale starts.** Storing more often only shrinks the window. Marking the deck's next shards as begun would widen every resumed job for draws that never started. The cure is to store
ahead a lease on the next deals, and to settle it at a close. That puts a write in the way of dealing, and needs measuring.

**The upgrade.** Saving such a report under its worker's bare name would end the wait, but hide its lost draws for good. An incomplete job is the lesser fault.

**Generators.** One that has raised is over, and it must not be given a subset of its seeds. Its shard could still be reported short. But a given-up shard may later be excused or
redone and keep its scores, which a saved report would end, so the report would have to wait for the end of the map phase.

**Two schedulers' reports.** Taking the earlier stamp would not do: a scheduler that was cut off can save the first draws last. Such shards are rare, so the full allowance costs little.
