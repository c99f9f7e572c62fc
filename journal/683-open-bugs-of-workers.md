# Open bugs of workers

These were open in 0.6.0. What is left of them has a test in `tests/known_issues/test_workers.py`.

| Bug | Where it stands |
|---|---|
| A quick liar wins a small job under `replicate` | [Fixed](962-the-quicker-copy-counted.md). |
| A banned worker returns under another name | [Open, after an attempt](974-verdicts-spread-to-sound-workers.md). |
| Two teams use one name for one task | [Fixed for jobs with an owner](964-whose-worker.md). |
| A late copy of a `ban` or `clear` with no nonce acts again | The node gets the same bytes as for a new call. |
| Every worker hangs in its first shard (`known-K31-small-fleet-stalls` with `--first-hang`) | [Fixed](961-every-first-shard-hangs.md). |
| A look waits for one long shard | [Fixed](965-a-look-waited-for-one-shard.md). |
