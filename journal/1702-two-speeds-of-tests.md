# Two speeds of tests

**Problem.** CI took 25 minutes on 32 cores, with 8 test processes, and nothing ran less than all of the tests.

| Change | What it gained by itself |
|---|---|
| Compile the source once. Where `PYTHONDONTWRITEBYTECODE` is set, each of thousands of processes compiled it again | Importing the server took 0.66 to 0.81 CPU seconds, from 1.23 to 1.45 |
| The admission test encodes its spec once, and not 120,000 times | 4 s, from 109 |
| A file stays in one process only if its tests share a fixture, and there is a process for every two cores | Not measured alone |

With all three, 99% of the tests had run after about nine minutes, beside other work.

**What failed: the longest tests first.** They are the tests of clusters, and each wants several cores. Eleven at once on 15 cores, with two other runs beside them,
took a chaos test from 61 s to 492 s, and it failed. The order is now a fixed shuffle, which mixes them with tests that need one core.

**`make quick`** leaves out tests marked `integration` or `slow`. The marks came from one recorded run: whether a test bound or connected a socket
or started a process, and whether its cases took over 0.6 s. An audit hook fails a quick test that does any of the first. It ran about 1,900 tests in 59 s on two cores.

## Tests that depend on load or chance

- A short record missed a forgery when all four jobs of one scenario happened to be redone. The scenario now plays both ways.
- The planted dead-worker bug patched a lease that the new scheduler no longer read, so its search could not end.
- Any change to the protocol reshuffles the seeds at which planted bugs are found. One search took 1,200 s on busy cores. `TRIED_FIRST` must be renewed after each.
- The slow link's test counted pages of over 20 kB, and results grew.
- **Not explained:** on starved cores, `test_dispatch_carries_on_when_a_node_is_lost_and_when_it_returns[pause]` failed once, and its output was lost. It passed in seven more runs, six of them starved.
  The chaos tests also fail there, mostly because a node is not healthy within its fixed 60 s.
