# Growth to 48 nodes

**Question.** What share of linear growth do 12 and 48 nodes reach, against goals of 0.9 and 0.75, and what limits it? It was [last measured](431-growth-and-the-last-surges.md) on 0.5.1, and the cause was a guess.
Forty-eight nodes and their loads need over 100 cores, so one machine cannot answer.

**Answer.** About 0.8 and 0.45, so both goals are missed. The rates were coarse, and either share could be off by 0.15.

## Method

This was `4ed7756e`. Each of 48 virtual machines had two cores, and ran a node of one reducer with TLS. They were AMD EPYC of family 26, model 2. One Python loop took 33 to 91 ms on them.
Other machines took 0.1 of a core from each on average, and up to 0.9 from the worst. Their traffic passes through user-space tunnels.

Each three nodes brought one `tenfold` load with 250 workers, on a machine of four cores. The same 16 loads went in turn to new clusters of 3, of 12 and of 48.
**Holds lasted 45 s, which flatters capacity and shows nothing about memory.** We audited 2% of the results, and no gate but `final` failed.

## Every run

R is the jobs a second for each three nodes. A cluster *held* if all its jobs were final, with a p99 under 1 s.

| Nodes in a cluster | R | Clusters that held | Not final | p50 and p99 of the final jobs, in s | Receipts at p50 |
|---|---|---|---|---|---|
| 3 | 60 | 16 of 16 | 0 | 0.22, 0.51 | 0.06 s |
| 3 | 80† | 14 of 16 | 0.5% | 0.24, 0.62 | 0.07 s |
| 3 | **100** | 14 of 16 | 2.5% | 0.27, 0.77 | 0.08 s |
| 3 | 130†‡ | 5 of 16 | 23% | 0.30, 1.20 | 0.09 s |
| 3, on the first 12 machines | 130 | 0 of 4 | 29% | 0.30, 1.21 | 0.09 s |
| 12 | 60 | 4 of 4 | 0 | 0.22, 0.54 | 0.12 s |
| 12 | **80** | 3 of 4 | 0 | 0.28, 0.87 | 0.17 s |
| 12, on the first 12 machines | 80‡ | 0 of 1 | 0.6% | 0.29, 0.89 | 0.19 s |
| 12 | 130‡ | 0 of 4 | 44% | 0.33, 4.72 | 0.19 s |
| 48 | **45**‡ | 0 of 1 | 0.24% | 0.32, 0.85 | 0.36 s |
| 48 | 60 | 0 of 1 | 0.7% | 0.40, 1.54 | 0.50 s |

† One of the loads was starved. ‡ A profiler sampled a quarter of the reducers.

By that rule 48 nodes held no rate that we tried. At 45 they refused 68 jobs and left 10 submits unanswered, and p99 over all jobs was 0.92 s. So 0.45 is generous on refusals.
Counting only throughput, they finished 99.3% at 60, which is 0.6 of linear.

Overload costs throughput too. Offered 130, clusters of 12 finished 59 a second in the hold's second half, though they had held 80.

## What limits it

| For one node, at R = 60 | In a cluster of 3 | Of 12 | Of 48 |
|---|---|---|---|
| The reducer's cores | 0.82 | 0.79 | 0.81 |
| Cores outside the node, which include the tunnel | 0.38 | 0.38 | 0.50 |
| MB sent a second | 7.2 | 9.2 | 11.1 |
| Packets sent a second | 4,500 | 3,100 | 4,100 |
| Lag of the event loop: the mean, and the worst node's | 16, 32 ms | 16, 73 ms | 65, 459 ms |
| etcd's busiest member, in cores | 0.03 | 0.04 | 0.07 |

- **A large cluster gains less from batching.** A reducer is about as busy at any of these rates, and takes more work by making batches larger. From R = 60 to 100, a node of three goes from 4,500 packets a second to 2,500.
  A node of 48 sends 4,300 at R = 45, and 4,100 at 60. At the rates in bold, that is 76 packets for each job with 3 nodes, 104 with 12, and 288 with 48.
- **The slowest machine sets the pace.** Shares are equal, and every worker's batch has rows for many replicas. Two clusters of three in 16 failed at R = 80 and at 100, and a cluster of 48 has all of their machines.
  At that rate of failure, only 59% of clusters of 12 would hold 100, even if growth cost nothing. So this run cannot tell 0.8 from 0.9 on equal machines.
- **Asking senders to confirm a close grows with the cluster.** `Ingest.hurry` was 1.2% of the samples with 3 nodes, 5.9% with 12, and 6.9% with 48. Its budget should have turned it off.
  From reading the code, a reducer learnt the number of senders only when all confirmed, so a busy cluster was charged for none. We did not test that.

The rest of the profile is flat. Peers' frames went from 14.5% to 17.3%, relaying from 0 to 2.5%, and sending batches from 2.1% to 4.5%. Each profile has about 8,000 samples, at R = 130, 130 and 45.
The ledger is no limit.

**A wrong guess.** We began by overloading each size and counting what finished, as entry 431 did. That measures admission's lower rate during a surge, and gives 0.61 for 12 nodes.

We tried no remedy. A rotating relay and shares that follow each machine's speed are the candidates. The runs took 66 core-hours.
