# A lost zone made jobs load again and again

**Problem.** The first full lab collapsed when it lost a zone. A minute later it ended 1,000 draws a second in place of 19,000, and each reducer had grown from
300 MB to 1 or 2 GB. Loading jobs took 47% of the time, though only about 700 had lost their host.

## The loop

It was found by reading the code beside the profiles. The logs confirm only that the matcher moved five times.

| Step | Now |
|---|---|
| Up to 256 loads each ran a slice in one pass of the event loop, and a slice took up to 50 ms | A pass runs one slice of one job, the one with the fewest rollouts left. Four jobs are read at a time, the smallest first |
| After a pass of 0.6 s, a reducer's siblings took its jobs, and then gave them back | A silent reducer whose connections are open keeps its jobs for 2 s, or up to 5 s if it was lagging |
| After a pass of 1.2 s, a host loaded *all* its jobs anew, in case another had had them. That made the next pass longer still | It does so after 2 s, and loads no longer make such a pass |
| The abandoned loads ran on, and held their memory | A load stops when its job leaves |
| The matcher repeats `Reload` until it hears of the new load, so a lagging one undid that load each time | The letter names the tenure that is out of date |

`tests/reducer/test_moving_hosts.py` runs the real reducers in virtual time, with 0.18 s added to each load. One of three nodes dies with 48 jobs. The old code
began 198 loads in the next 30 s, and the new code begins 48. The changes were measured together. Other tests there check the second and the last by themselves.

The price is that a frozen or unreachable host keeps its jobs for 2 s, where its siblings waited 0.6 s. Other reducers already waited 1.9 s. A killed process closes its connections,
so it is replaced as soon as before.

A strict limit of four reads would let one partition with no quorum block every other job's load. So a read counts toward the limit only for 0.25 s.

## What a load costs

Each running shard's saved rollouts were listed by themselves, with dozens of small NumPy calls. They are now listed once for the job, and sliced.
These are CPU milliseconds, from one run each of `python benchmarks/loading_jobs.py` on shared cores. They leave out copying, sending and merging the replicas' rows.

| Rollouts | Saved | Running shards | Before: fold and load | After |
|---|---|---|---|---|
| 2,000 | 1,036 | 50 | 3 and 19 | 2 and 5 |
| 40,000 | 19,813 | 1,000 | 24 and 277 | 14 and 84 |
| 1,000,000 | 919,487 | 2,000 | 443 and 574 | 379 and 425 |
| 1,000,000 | 389,703 | 20,000 | 181 and 3,531 | 230 and 1,517 |

The longest slice fell from 48 ms to 17.

## Not done

This is still far from the cost of reading the arrays.

- Each saved rollout of a running shard still becomes a `ReportedRollout` and an `Attempt`, which is about half of the load. `OpenShard` would need a mask of saved
  rollouts in their place, and the rule that picks draws reads those attempts.
- Each complete shard gets a `Provenance`, and a visit in Python.
- Replicas send a job's whole table in one message, though a host needs single rollouts only of its open shards.
- A host that really stalls for 2 s still loads all of its jobs anew, one at a time.
- One small real lab (`--scale 0.005 --rollout-s 2 --hold-s 12 --seed 670811455`) had a result 7.3 s late, beside other tests. A second run had 0.05 s at worst.
  The cause was not found.
