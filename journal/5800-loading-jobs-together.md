# A new leader loads its jobs together

**The problem.** The lab's slowest jobs all waited for a new leader: [11 s on one machine, and 35 s on three](5660-the-limits-on-a-quiet-machine.md). Plain numpy loads that many rows in 0.35 s.

**The method.** `clippool simulate lab --seed 42`, whole, with three nodes of four reducers on six cores and the load on four. The leader's node is killed, and its workers live.
The leader logged how many jobs it had at each turn, and a timer's signal took its profile. Other work kept the machine at a load of 35 to 70, so the same code differed by half between runs. Each figure is one run.

| The kill is at 165 s, among closes and convictions, with no TLS | About 2,050 jobs are loaded after |
|---|---|
| Before | 20 s |
| Now | 5.9 and 4.3 s |
| Now, with TLS | 6 s |
| With [packed runners](../experiments/packed_runners.patch) too | 3.0 s, on a machine that was then quicker. The profile gives them 8% |

## Three causes

| Cause | Before | Change | After |
|---|---|---|---|
| Each job's rows, scores and lengths took dozens of calls of numpy | 0.65 ms a job | `adopting` takes up to 50,000 rows of many jobs at once | 0.1 to 0.15 ms |
| Each job built dictionaries of its runners, in the replica and in the leader, and searched them for versions, shard functions and redone workers | 0.35 ms | One `RunnerIndex` serves all jobs that are being loaded. It has those facts ready | 0.05 ms |
| Loading had 50 ms after each turn, and turns took 0.1 to 0.3 s | A quarter of the core | While over 128 jobs are on their way, a turn waits three times as long as the last took, up to 0.3 s. A turn greets 1,500 workers, and 512 jobs are claimed at once | A third, as the takeover also has to greet and match |

The third cause is why a slower machine was so much slower: its turns already took 0.9 of the core. We did not time it apart from the others.

## What failed

- The first rule gave way only if a job had been added in the last 0.1 s. After a long turn none has, so it failed just when it was needed. A kill among convictions then took over 9 s.
- An index for each round of claims was as dear as the dictionaries had been. Every answer names nearly the whole fleet, and each page of a large job is an answer.
- A kill at 85 s flattered the old code, with 11 s. No job had been redone or was ending by then.

## What stands in the way

The aim was 2 s. What is left is flat. Of 5.3 s of the leader's CPU, its usual turns and answers take 39%, reading and adding jobs 21%, its own replica's answers 5%, decoding 5%, greeting 5,000 workers 7%, and matching their draws 6%.
Meanwhile workers run on their spare grants, which last about 4 s in the lab. Going further needs a standby that has read the jobs, or several leaders for a task.

With TLS, the fleet was whole again only after 12 s, and handshakes took a third of all the nodes' CPU. This host's choice of curve costs 2 ms at each end. There were about four for each worker that had lost its node.
We suppose that the load's four processes, with 400 callers each, ran out their own patience.

## A restart of all nodes

Slots were full again 15 s after the nodes were started, against a target of 10. The twelve reducers took 5.5 to 8 s to import and replay on those six cores, and the task moved as each came up.
The last leader then took 6 s to load its jobs and save 14 s of scores, and 1 s to fill the slots.

## The leader's usual work

Closes and convictions take it from 0.66 of a core to 0.78. Weighing records goes from 3% to 7% of it, extra turns take 8%, and reading redone jobs again takes 6%.
One rule read the whole table of families several times a turn, and now takes 2.5% in place of 4.6. That is less than runs differ by, so **the lab's CPU for a rollout has not moved**.
The leader is only a quarter of that. In the other reducers, with TLS, placing rows takes 10%, TLS 21% and writing answers to workers 7%, and no other part has a tenth.

## The job that waited 23 s

It had 1,000,000 rollouts, and gave up two. By the leader's trace, 18.5 s passed before it did, and the close took 4.8 s. Two other such jobs gave up theirs within 0.1 s, and closed in 2.6 and 3.7 s.
The draws' log was not kept, so the 18.5 s is not explained. It is about the lease of a worker whose draws have run for three minutes.
After the takeover, 175 jobs waited over 1 s. Of those, 101 had over 0.6 s between their end and their result, 12 were held, and 12 were read again after a redo.
