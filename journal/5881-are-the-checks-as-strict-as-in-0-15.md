# Are the checks as strict as in 0.15?

This follows [5700](5700-are-the-checks-still-as-strict.md). It covers the models, the checker and the scheduler's harnesses from `1329b6b0`, and each change to an existing test from `acdf4fd1` to `17e88ff7`.
The reviewer wrote none of them, apart from those of [5880](5880-models-for-what-leaders-decide.md) and the restorations below, which nobody else has read.

## Looser, and restored

| Check | What had changed | Now |
|---|---|---|
| 200 random fleets with deaths, pauses, outages and new leaders | They were deleted. The test named as their successor has none of those faults, and checks neither convictions nor shares | `test_random_fleets.py`, with one rollout a shard, cuts for pauses, and no `parity`. Every job finishes, and no honest worker is convicted |
| The same, for an instant worker's share of a job | **It hid a miss.** In 13 fleets one won up to three more than its share, unnamed | An expected failure. The passing test allows half as many again, and one |
| The same, for scores | In one fleet, three rollouts were given up in an outage of 5 s | A new leader came during it, which is a known issue. Only that case is excused |
| `test_ages` | It had lost its lower bound on ages, its case of late frames, and the invariants | All three pass. The median age is 12 ms short, where 50 are allowed |

## Looser, and left

| Change | Why it stays |
|---|---|
| A scheduler may hold 63,000 bytes when new, for 60,000, and 84,000 after its work, for 80,000 | It came with the comparing of workers that hold an affinity alone. It measures 60,401 and 82,979, so the old limits fail. Four runs were within 900 bytes in the second figure |
| An uneven sweep may make two more loads. Two tests of loads first compare their workers | That comparing costs loads, and ends a wrong answer. No test bounds the loads of a new fleet in those two cases |
| A generator that is lost before it reads a seed went from the known issues to the limits | The case that had the test is fixed. One that could read its seeds, and runs rollouts first, still lists only one, and has no expected failure |
| The net waits longer for a job by what is left of a list's call | 5700 found the old limit wrong. Only a call that will end extends it |

## As strict

| Read | Note |
|---|---|
| `proofs/{delivery,grants,draws,rivals}.pml`, `check.py` | Of the first two, only the properties. `epochs`, `sessions` and `runs` restate them, and the one that was lost is back. `rivals` only gained |
| `simulate/checker/{check,fleet,history,load,scenarios}.py`, `programs/reporters.py`, `rules/{closing,counting,draws,keeping,mending,reruns}.py` | They drop allowances for old releases |
| `faults/test_{chaos,remote}.py` | A message, and a field that is gone |
| `scheduler/{agents,faulty,labs,parts,replicas,spread}.py` of 0.15, and the assertions of `fleet.py`, against `agents`, `suspects`, `labs`, `store` and `world` | The audit checks every draw, where `spread` checked first scores. The stand-in store saves on all replicas or none, so only the net has partial writes |
| `seeded/tasks/rows.py` in `5c74ea57` and `e30fc45a`; `scheduler/sweeps.py`; `reducer/test_resumed_losses.py` | The first drops an allowance. The second dates a score by its own verdict. The last now expects three shards' losses for two |
| `formats/test_inspect_resumes`, `monitoring/test_{dashboard_winners,metrics}`, `protocol/test_{admission,draw_replicas,draw_table}`, `fleet/test_led_jobs`, `seeded/tasks/planted.py` | Set-up, and signatures |
| `migration/test_stopping`, `node/{harness,test_fenced_members}`, `worker/test_rollouts_on_cluster` | They wait for a witness, or choose the rollout that is stopped, before the fault. The assertions are the same |
| `scheduler/test_first_draws`, `harnesses/test_inspect_stages`, `worker/parts/test_{blocks,shard_functions,stages}` | Other causes are expected, as exactly |
| `seeded/test_planted` | One bug is now tried first with seed 141, for 3. The search is the same |
| `known_issues/{scheduled,test_affinities,test_connectors,test_held_rows,test_scheduling,test_shard_functions,test_since_0_15,test_steering,test_uris,test_verdicts}` | Each dropped expected failure has a passing successor. Inspect's now counts live models, and not processes |
| `harnesses/test_inspect_memory`, `node/test_stuck_ledger`, `pooling/test_passes`, `reducer/test_{bursts,held_draws,pooler,rollout_memory}`, `scheduler/test_{broken_sweeps,limits,redos,runs}`, `seeded/test_{long_uris,steering}`, `worker/parts/test_shard_forms` | They gained tests |

`fleet/test_leader`, `reducer/test_offload`, `scheduler/test_time_left` and one change to `scheduler/test_runs` lost no line but imports. What they gained was not read.

## Promises

The five in `docs/promises.md` have 0.15's words, but for "a job" in place of "one". Its assumptions are the same. Its table of faults is shorter, and no longer has a row for a zone that loses its disks, which the assumptions still allow.
`docs/limits.md` has two limits that 0.15's lacked, besides those of traces: the generator above, and `uri`s that can never fit, which 0.15 dropped too.

## Not checked

The whole suite, the chaos test and the large instances of the older models were not run. Test files that are only new were not audited.
