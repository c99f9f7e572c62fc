# CI in pools

**The problem.** CI took 1,534 s on 32 cores, and the goal is 900. Its 12 test processes ran everything from one queue, after the install and the lint, and before the tests on the oldest dependencies.

**Measured.** Under other load, 0.15's tests took 18,400 process-seconds. About half only compute: the old scheduler's 3,100, the seeded cluster's 2,500, the reducer's 1,100 and Spin's 800.

| Option | Outcome |
|---|---|
| More processes in the one queue | Not tried again. Clusters starved each other ([4514](4514-fewer-test-processes.md)) |
| Seeds and old releases at night, and Spin only when `proofs/` changes | Rejected, since it drops checks |
| A second pool of 20 at the lowest priority, with the lint, the installs and the oldest dependencies beside both | Chosen |

**Result: 1,278 s, so the goal is missed.** That run had 11,400 tests where 0.15 had 9,900, and now includes 49 benchmarks, real workers under faults and the net for cells. Two other cores' worth of tests ran beside it.
The wrong guess was that tests of clusters mostly wait. Halfway through, no core was idle, and two thirds of the time went to work of normal priority. The pool of clusters took 1,160 s, and the one that computes 963.
So CI is bound by processor time, and only less work will shorten it: the old scheduler's tests, a cheaper start and a lower idle cost for each node, and clusters that several tests share. Until then, tests of clusters run on a busier machine than they did.

## What that run found

- A count of the writer's calls included the first turn's filling of caches. It now warms up first, and requires equal counts.
- `test_partitions_that_wait_for_a_removed_node_are_freed_after_a_power_cut` cuts the power while nodes note a removal. Two of the four had noted it, so they started their members, and the other two waited for the removed node, as the rules say. The test waited for a leader or for all four to name that node, and so never ran `recover`.
  The test was wrong. It now knows that state too, and a new case makes it on purpose. `recover --without` frees it.
