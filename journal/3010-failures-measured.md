# The goals for failures, measured

**Problem.** The goals for a surge, a lost zone, a slow node and a crowd had no runs after [2851](2851-a-surge-on-short-steps.md). Running them found a stall beside a slow node, and more causes of the surge's misses.
**The surge's goal is still missed.** No run gave a wrong result, or lost an accepted job.

## A slow node said that it was sound

A script that gives one node 5% of its time failed in five of six runs on a busy machine, with a p99 of 3.2 to 7.3 s. We first suspected the SDK of staying on that node. A trace of the node's flag showed the cause.
Its turns took seconds, so both peers timed it out, and it then took both for lost. With no peer to compare itself with, it lowered the flag of [1852](1852-working-around-a-slow-node.md). Submits went to it first again, with time-outs stretched by its lag.

| Option | Verdict |
|---|---|
| Keep the last verdict while it has no peer | Not built. A node whose first stall is long would never raise the flag |
| **Compare with the peers' last heartbeats if all seem lost** | Six runs of six passed, with a p99 of 0.03 to 0.09 s |

## The surge

**Capacity.** Earlier entries took it from holds of 110 s. These held for 300 s, with `experiments/overload/side_by_side.py`: four clusters at once on 32 cores, each with three reducers on three.
A rate of 60 jobs a second held, with a p99 just under 1 s. At 72, 86 and 103, the cluster refused 8, 36 and 49%. The host took 5% of those cores' time.
On a second machine, whose host took 1%, 80 had 2% refused. So capacity is between 60 and 80, and the surges at 60 were probably too mild.

| Capacity taken as | Finished | p99, s | Unanswered submits | Normal after, s |
|---|---|---|---|---|
| The goal | 70% | 1.5 | 0 | 10 |
| 60, with the first change below | 117, 113, 116% | 0.81, 1.21, 0.72 | 0, 0, **2** of 38,880 | 4.1, 3.4, 1.9 |
| 72, with all of them | 79, 75, 79% | 0.95, **1.95**, 1.18 | 0, **4**, **1** of 46,656 | 5.6, 5.6, **23** |

Every result was checked. Every unanswered submit came 3 to 8 s after the dead node was started. The 23 s are two jobs that took over 1 s: refusals had ended after 5.3 s.

Traces of surges with repeated kills, on a busy machine, led to four changes. None was timed by itself, and the two rows above differ in load, so they show no gain.

| What we saw | Change |
|---|---|
| Seven jobs were refused 12 s after a surge, at about half of the reducers' speed. A reducer tells a replica of its refusals with the next submit, which can be 30 s later if its clients have left. We inferred that as the cause, and a test shows that it can happen | Refusals that are untold for 1 s are forgotten |
| One client's 12 submits had no answer, since it could not reconnect within 0.9 s. uvloop accepts one connection in each turn, and turns took 50 ms or more | A loop that lags gives new connections and their handshakes a tenth of that lag, up to 16 in a turn. A fixed number would let a crowd lengthen every turn |
| Waiting for the round of 60 ms cost a submit 0.1 to 0.19 s | A loop that lags by 30 ms skips the round |
| A donor spent 0.12 s on the first pages of a recovery. For each set of replicas, it sorted the late reports of all | It sorts only those that were asked for |

**What is left.**

- The returning node starts on the survivors' cores, which takes their lag to 0.1 s. A submit takes about seven lags, and the load gives a try 0.9 s.
- A new epoch restarts the submits that are in flight.
- A node that is killed 3 s after a cluster's start, with a surge 7 s later, gave a p99 of 3.9 and 4.0 s on a busy machine. The survivors had measured nearly twice the speed that they could hold.

## The other goals

| Trial | Runs |
|---|---|
| `simulate zone-loss --processes 12`, alone on 32 cores | All 1,200 jobs of each run were exact. The slowest took 0.56 s with a kill, 0.56 s with a cut, and 0.52 and 0.45 s with wiped disks |
| The same on 16 cores, where the load was starved | All were exact. The slowest took 2.0 s with a kill, and 2.3 s with a cut |
| The same on 10 cores, also starved | A kill, a cut and wiped disks left 2, 15 and 5 submits unanswered, with a p99 of 3.4 s or more |
| `benchmarks/slow_node.py`, on four busy cores | p99 0.06, 0.12 and 0.46 s. Before the last three changes, 0.43, 0.05 and 0.04 s. All jobs over 0.5 s began in the first 3 s |
| `benchmarks/crowd.py`, on 12 busy cores | All 40,000 were saved in 136, 142 and 152 s, after 47,000 to 58,000 tries that got no answer. The other team's p99 was 0.35, 0.41 and 0.40 s |

The crowd took about 80 s on quiet cores in [2190](2190-a-surge-that-loses-a-node.md). We did not separate the machine from the code.
