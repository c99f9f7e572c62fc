# Keeping a reported file's rollouts

**Problem.** `clippool report` read a `uri` column and dropped it.

**Options.** Sending each row as a single rollout needs an index that files often lack, so a resend in another order could count a score twice. It would also lose the
keys by which `compare` pairs shards, and leave smaller shards incomplete. That was not built. A whole report could already list its scores, so it now lists their
`uris` too. The reports stay the same, and so `report` gives what `pool` gives.

**Cost,** in single runs on a busy machine. Each listed shard is a Python object and a call of its own, and a profile shows no one hot spot.

| File | `report` with no `uri` | With one |
|---|---|---|
| 2,000 tasks of 20 rollouts | 1.4 s | 1.5 s |
| 100,000 tasks of 2 | 2.6 s | 31 s beside a run of tests, and 13 s alone |

Reading the larger file, as `pool` does, went from 1.7 s to 4.7 to 6.5 s. So a file lists its rollouts only if it has a `uri` or `seconds` column.
