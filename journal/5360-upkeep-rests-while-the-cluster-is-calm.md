# Upkeep rests while the cluster is calm

**The problem.** Three idle nodes of four reducers took 0.76 cores. At the main job's 19,000 scores a second that is 40 µs a rollout, of 77 in all. No function had a tenth of it.
Each figure is one run of 8 s on a busy virtual machine, from the threads' own counters.

| Idle | Before | After |
|---|---|---|
| Reducers' main threads, in cores | 0.49 | 0.30 |
| Their wakes a second | 1,894 | 923 |
| Their other threads, which are mostly gRPC's | 0.08 | 0.06 |
| Supervisors | 0.13 | 0.11 |
| etcd | 0.07 | 0.08 |

**Options.**

| Option | Why not, or what it gave |
|---|---|
| One reducer a node | It costs 31 µs a rollout in all, but a burst of closes needs the cores |
| Slower heartbeats | They set how soon a failure is seen |
| A quick path in each of a dozen periodic tasks | A dozen rules, each of which can miss its trigger for good |
| **One rule for all: rest while calm** | Chosen. A missed trigger costs at most 2 s, since rest is only a longer period |
| One poll of the ledger for each node, not each reducer | About 0.12 cores, by the count of calls. It changes when a revoked token stops working, so it was left |

A cluster is *calm* after 2 s with no new map, no peer that came or went, and no heartbeat that tells of trouble or of a busy reducer. Any of those wakes all resting work at once.
A calm reducer with no report on its way also leaves out the tick between two heartbeats. It goes back to every tick as soon as a sibling misses one, so a failure is seen as soon as before.

Two smaller changes went with that, and were not timed alone: the ledger's client caches small ranges as it did single keys, and names in certificates are parsed once.

**What is left** is about 0.55 cores. A tick runs on a cold cache, and costs several times what it does in a loop.

## The tests that went with the old scheduler's driver

| Old test | Now |
|---|---|
| `test_moving_hosts`: a lost host's jobs load once each | `test_leaders`, with the same 150 jobs. They load the largest first, which `test_led_jobs` checks |
| A host keeps its jobs through a short stall | `test_leaders`. **The limit moved on purpose,** from between 1.5 and 4 s to between 0.8 and 1.5 s, since starts must be back within 2 s |
| Jobs that cannot be read hold up no other | `test_leaders`, with 128 jobs in place of 30 |
| A repeated request to reload | No such request exists. `test_led_jobs` has repeated announcements |
| `test_scheduler_errors` | `test_leaders`, on the leader's calls. The keeper's case is with the limits |
| `test_so_far`: sealed replicas, and a job's age | `test_loading_jobs` |
| Checkpoints of a scheduler that missed another's | `test_draw_replicas`: a promised epoch refuses older ones |
| `test_busy_schedulers`, `test_slow_node` | The same limits, with a leader's turns and questions in place of a host's |
| Teams' workers in `test_privacy` and `test_job_tokens` | Real workers in place of the old calls |

Two tests had races in their staging, which other changes exposed. `test_held_draws` wrote while the last map was still on its way, and got a rightful `RETRY`. `test_bursts` counted a frame of its own first send that one replica still held. Each now waits for that to pass.
