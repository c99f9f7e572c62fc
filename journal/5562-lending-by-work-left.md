# Lending by the work that is left

**The problem.** A reducer offered to pool for its siblings only as its own queue ran out ([5322](5322-lending-costly-jobs.md)). In a traced burst of 30 jobs, three reducers pooled 13, 3 and 15:
the one with three never had a queue, so it never offered. And reducers are siblings only with four others, so work must begin to spread early if it is to get round the ring.

Now a reducer offers whenever its siblings' sealed jobs wait, at most every 5 ms, and says how much work it has left. A sibling lends it one job if it has half as much again.
These are from `experiments/lending_rules.py`, in virtual time. An even share takes 133 ms.

| Rule | p99 in ms, on five seeds | Poolings |
|---|---|---|
| No lending | 210, 179, 204, 205, 179 | 200 |
| The old rule | 187, 164, 176, 185, 164 | 206 |
| By the work left, if the sibling has a fifth less | 196, 171, 201, 181, 166 | 214 |
| And a lent job goes last in its lender's queue | 180, 156, 177, 170, 166 | 206 |
| And the loop gets six passes between two poolings | 147, 150, 187, 171, 163 | 203 |
| And a lender counts its open loans to that sibling | 147, 145, 163, 157, 163 | 201 |
| **The same, if the sibling has a third less** | 159, 147, 170, 155, 148 | 201 |
| The same, with four times as many jobs sealed ahead | 157, 149, 170, 156, 148 | 202 |

The plain idea, in the third row, was worse than the old rule. A loan takes about four passes of each loop, and every pass had a job's pooling in it. So offers were 30 ms old,
and four lenders all fed the same borrower. The short passes also help any other call to a reducer in a burst.

The margin of a third keeps reducers that are all far behind from lending to each other, which would only add work. Its cost at a cluster's capacity was not measured.
