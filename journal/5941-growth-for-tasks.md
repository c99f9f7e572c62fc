# Growth to 12 and 48 nodes, for tasks

**Question.** What share of linear growth do 12 and 48 nodes reach when workers run the rollouts, against goals of 0.9 and 0.75? [The last run](3070-growth-to-48-nodes.md) had only reporters.
Forty-eight nodes and their loads need about 190 cores, so one machine cannot answer.

**Answer.** 0.70 and 0.52, so both goals are missed.

## Method

This was `f06cfb8a`. Each of 48 virtual machines had two cores, and ran a node of one reducer with TLS. Each three nodes brought one `peak_rate --load` of 400 workers and six tasks, on a machine of six cores.
The same 16 loads went in turn to new clusters of 3, of 12 and of 48. Each row is one hold of 45 s, with rollouts of 1 s. No load used over a third of a core in any process, and no result was wrong.

| Nodes in a cluster | Offered a second, in all | Saved | Share of linear | Sessions that began again | Rollouts redrawn |
|---|---|---|---|---|---|
| 3 | 2,560,000 | 2,278,000 | | 739 | 0 |
| 3 | 4,480,000 | 2,855,000 | 1 | 1,049 | 2,196 |
| 12 | 4,480,000 | 2,002,000 | 0.70 | 2,760 | 0 |
| 48 | 4,480,000 | 1,497,000 | 0.52 | 12,850 | 4,057 |
| 48 | 2,176,000 | 1,462,000 | 0.51 | 9,911 | 0 |

Clusters of three carried from 118,000 to 222,000, so the machines differ widely. Offering half as much changed nothing at 48, so overload is not the cause.

**Second question.** What do the reducers of a larger cluster spend their time on? The first profiles were too large to fetch. Clusters of 3 and 12 with their loads take 60 cores.

## What stands in the way

On 20 other machines, a cluster of 3 carried 129,000 a second, and one of 12 carried 378,000, or 0.73 of linear. Each reducer was sampled for 30 s by a timer's signal, and its main thread was about 0.64 of a core in both.

| µs of the reducers' main threads for a rollout | 3 nodes | 12 nodes |
|---|---|---|
| In all | 15.1 | 20.0 |
| The scheduler's decisions | 3.4 | 3.7 |
| Placing rows in replicas | 2.2 | 2.1 |
| Reading frames from peers and workers, with the placing that follows | 2.5 | 3.9 |
| TLS | 1.7 | 2.8 |
| Making batches, with their repeats of unsaved rows | 0.6 | 1.5 |
| Gates' turns | 1.4 | 2.0 |
| Answers to workers | 1.3 | 1.7 |

Some rows overlap. What is done for each rollout costs the same. What is done for each message grows, since a gate's workers belong to more leaders and a leader's jobs have more replicas, so each message carries less.
No one cost has a third of the gap. Workers that dial their leader's node, and a task's jobs kept on few partitions, are the candidates. We built neither: each changes how a fault spreads, and three nodes already carry a lab.
