# Open bugs of workers

These are open. Each has a test in `tests/known_issues/test_workers.py`.

| Bug | Why it stays |
|---|---|
| A quick liar wins a small job under `replicate` | The first to finish counts, and a conviction needs about 20 of its own scores and as many from two others. With fewer, an honest worker can show the same. |
| A banned worker returns under another name | It sends what a new machine with the same token would. Revoking the token keeps it out. |
| Two teams use one name for one task | The scheduler's records and the reports go by name. Not tried. |
| A late copy of a `ban` or `clear` with no nonce acts again | The node gets the same bytes as for a new call. |
| Every worker hangs in its first shard (`known-K31-small-fleet-stalls` with `--first-hang`) | Until a shard gives a score, a hang looks like a long shard, and stopping those would end sound jobs incomplete. |
| A look waits for one long shard | Leaving it out would favour quick outcomes. Dealing on would spend the rollouts that the goal is there to save. Not tried. |
