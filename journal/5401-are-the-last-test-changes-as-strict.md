# Are the last changes to tests as strict?

This follows 5400. It covers the changes to existing tests from `700c2f48` to `3b9905a5`, and those that 5241 marks as changed. The reviewer wrote none of them.

## Looser, and the system fails the old limit

| Test | What had changed | Now |
|---|---|---|
| `a_schedulers_rollouts_are_saved_without_the_uris_that_can_never_fit` | `f411c96c` deleted it with no successor, and the manual still promised it | **It hid a fault.** Replicas answer `RETRY` for good, and no leader drops a `uri`. With a lowered limit, 20 of 64 scores were saved after 120 s. It is an expected failure in `known_issues/test_long_uris.py`, beside a case with short ones that passes. The manual is corrected |
| Convicted for one team, and then for all | The second verdict may wait for another team's job | The old form fails with 4 or 5 workers, and with too much scatter. It is an expected failure. No wrong answer was seen: the other team's jobs of 8 and 20 shards closed without that worker, also after a new leader |
| A host's wave | 2 unknown draws, for 1 | An expected failure. It errs toward a wider interval |
| `several_cannot_vouch`, and 1.5% for waves | See 5400 | Both old limits are expected failures already |

## Looser, and restored

`worker/test_reputation` looked for the convict in reports, in place of rollouts. It now looks in both.
It ran twice at a load of about 80. Before `1c85f84f` it passed those lines, and then timed out waiting for the mended worker's return. After that commit it passed. The cause of the time-out was not found.

## Rightly changed

| Test | Why |
|---|---|
| A wave over 3 s | The one changed case, run with its old times, has 0 unknown draws for 5. Its deaths fall within 1 s, which is the known issue of deaths at one moment |
| 7% for slow workers | 5% was an expected failure, and first draws alone are 6.4%. It measures 6.8%, where 5241 has 6.4% for 0.15 |
| `test_crossed_draws`, and the test of `explain` | A shard's rollouts start in any order. They assert as much as before |
| `test_resumed_draws` | The same, but it also waits 1 s before its kill. Without that wait, one run of three listed `preempted` twice in place of `retried`. The loss is still listed, but that race is no longer tested here |
| The oracle in `protocol/drawn.py` | It follows the corrected rule. With the old rule planted in the fold, it fails. It shares `has_age` with the source |
| The net's oracle for inherited copies | It is still exact. With the open draw itself dropped too, `CancelRacesABatch` fails |
| The net's torn writes (5420) | The fake notices more damage than it did, and a new test shows that the real log notices it too |
| A rested scheduler's memory | Its own limit is tighter, at 80,000 bytes. A leak of up to 19,000 bytes into a global could now pass for a cache |
| Tests dropped with `b7ea03d5` | They were of peers that cannot join. Those of redos in an old log remain |
| Five expected failures of `known_issues/test_verdicts` | They now run the scheduler, and some have other sizes. All five old forms, which feed the estimator directly, still fail too |
| `test_benchmarks` | `dealt` is gone from its run of closes, but `million` runs dealt jobs |

**As strict:** `max_running`, the mark on outdated reports (5420), `security/working.py`, `test_verdict_storms`, `test_quarantine`, the tests that lost their tickets, and `stories.UNLIKE`, since 0.15 had no `errors`.
`aa273307` only adds a test. With killers and forgotten ages, three seeds had the same unknown draws and intervals as with ages known.

## Not checked

- The whole suite was not run. Tests that are only new were not audited, nor was the renaming, beyond a search of its assertions.
- Bugs were planted only where this entry says so. The verdicts with no figure come from reading.
- That a higher limit frees a job with long `uri`s comes from reading too.
- `worker/test_on_cluster.py` last changed in `cf07615e`, which 5400 covers.
