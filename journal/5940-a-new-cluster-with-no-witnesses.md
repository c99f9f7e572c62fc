# A new cluster was healthy before it had witnesses

**The problem.** One CI run failed `test_an_old_program_that_starts_late_gets_no_vote_and_refuses_upgraded_data`. It founds a cluster of 0.15, kills it, and starts two of its three nodes. Both waited for the third.

**The cause.** A member that found no map of partitions in the ledger called itself ready, and looked again 0.5 s later. Only then did it begin its witness. Reducers can write the map and be healthy within that time.
On busy cores, one of eight new clusters of 0.15 was healthy with no witness on any node. Waiting for the third node is then right, since nothing vouches for the two disks.

| Option | Why not |
|---|---|
| Wait for witnesses in each test | A user's script that restarts a new cluster would meet the same wait |
| Stay unhealthy until there is a map | The reducers already say that they wait for it, in more detail |
| **Begin the witness with no map** | Chosen. Only this release founds a ledger, so its format is known |

0.15 cannot be changed, so that test now waits for the old cluster's witnesses before it kills it. Its assertions and limits are the same.

## Another test that failed by chance

A run of all the tests of clusters on a busy machine failed one, `test_a_sigterm_to_the_tasks_process_too_is_a_preemption`. Repeats failed 2 times in 149, with two preempted draws in place of one.
Rollouts are dealt in a random order. A log showed another rollout ending 17 ms before the signal, and the worker rightly counts no such score. The test now stops whichever rollout runs first, with the same assertions.

## Two more, in a later full run

`test_a_new_cluster_gets_both_jobs_of_each_id` found no namesakes, and its store had one series too many. The first backup had failed for want of a quorum, and the series began 2 s later.
We infer that the test copied the disks in between, so the cluster that went back to them knew of no series and started another. The test now waits for a backup before it copies them. An independent reading agreed, and found the test as strict.

`test_each_switch_has_new_processes_and_draws_keep_their_order` saw a draw of the first affinity run with the last one's. By reading, a draw that is taken back from one process for another goes to the end of the queue (`Crew._take_back`).
No process held two models. That is not fixed, and the test is unchanged.
