# The scheduler, measured again after its fixes

**A recorded load.** Seven real workers ran 492 held jobs on three nodes for four minutes, under all four policies. Meanwhile there were 739 redos,
99 bans, and 20 kills or pauses of a node, at random times. Each report carried the time that its rollout began. No counted report began before its
shard's redo, and none came from a worker that the job's team had redone, or that was banned when the job closed. A ban was in force at 350 of the closes.

**No stalls.** The property in `tests/scheduler/test_no_stalls.py` held on seeds 0 to 999. Its fleets have a sound majority, or are a pair.

**Other random fleets** (`python -m benchmarks.scheduling fleets 1000`). Two of 1,000 left a job unfinished. In one, two shards really failed three times,
as in 0.5.1. The other is a cost of [the longer limit](664-typical-shards-stopped-as-hung.md): under `none`, a hang among shards of a minute or two was
not stopped within 2,000 s.

**Convictions under `hedge`** (`broken 1`: one wave each, of 600 workers with 60 broken). The median was 13 shards for zeros, 24 at two deviations, 58 at one,
34 at 0.7 times the rate and 196 at half a deviation. That last wave also convicted one honest worker, as it does in 0.5.1. `false 4` convicted none in
2,400 worker-days.

**Under `replicate:2`**, with one wave each of 40 jobs of 200 shards on 40 workers. No honest worker was convicted in any.

| Fleet | Median shards to convict: 0.5.1, now | Extra rollouts: 0.5.1, now | Time of the wave: 0.5.1, now |
|---|---|---|---|
| Four score zeros | 46.5, 12.5 | 84%, 83% | 773 s, 797 s |
| Four score 0.7 times the rate | 170.5, 45.5 | 87%, 85% | 756 s, 792 s |
| Honest, two slow | | 78%, 82% | 736 s, 752 s |
| The same, with shards of unlike difficulty | | 80%, 82% | 753 s, 766 s |

A worker that wins most of a `replicate` job is also listed in `unvouched_workers` once six first attempts have contradicted it in one direction,
or more if they go both ways. That named no honest worker in these waves.
