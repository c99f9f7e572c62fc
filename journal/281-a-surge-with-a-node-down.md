# A surge with a node down

## The problem

With paced admission (journal/280), three separate 4-core machines with TLS held surges of 2x and 5x, but not with a node killed for the middle
third. Then 59 to 73% of capacity finished and 113 to 1,566 submits went unanswered. One 5x run in three collapsed: almost no job was final
again, even after the surge.

## Cause 1: a quorum call that could never end

The collapse began while the node was dead, not when it returned. A trace showed 1,500 to 4,000 submits reaching one reducer in 2 s, where its
share was 430, and a profile had 9% of the samples in `Call._try_again`.

A call counted a dead or recovering replica as a disagreement. After a disagreement it waited one tick (30 ms) for the others, and then asked
them all again and dropped the answers on their way. So with one node down, once the other took over 30 ms to answer, no read, close or cancel
could succeed. Each was sent some fifteen times, with a `Reconcile`, which lengthened the queue. Clients then repeated and cancelled
their submits, and those calls were multiplied too. 0.4.0 has the same rule.

Now a try waits for a live replica for as long as the time-out on silence, which grows with the replicas' lag, times the number of the try.
The price is that a real disagreement in the first 120 ms of a third replica's pause waits about 90 ms longer.

## Cause 2: the return

After that fix, nearly every slow submit falls in the 15 s after the node comes back. It copies the open jobs, and each survivor compares its
archive with the others', which mostly reads late reports (5 to 9% of a survivor's samples, in threads that hold the GIL). In a surge, a
reducer that can vote now rests three times as long as each repair call took, at most 1 s. Getting the vote back is not slowed. So in a surge
the third copy of closed jobs' reports comes later.

## Experiments

`surge --capacity 260 --times 5 --surge-s 80 --workers 250`, with a node killed for 28 s. One run each, with a trace compiled in. A, B and C
are three clusters, and C's machines were faster, so compare only within a cluster. "Early read" asks the second replica whether the id is
unused at the same time as the first is asked to admit the job. "Rate" is the share of admission that is kept while a replica is missing.
A p99 is infinite when over 1% of the jobs not refused went unanswered.

| Cluster | Call waits | Repairs rest, and early read | Rate | Finished, of capacity | p99 | Unanswered |
|---|---|---|---|---|---|---|
| A | no | no | 0.67 | collapsed | | |
| A | yes | no | 0.67 | 55% | infinite | 292 |
| A | yes | no | 1 | 68% | infinite | 3,327 |
| B | no | yes | 0.67 | 52% | 2.86 s | 47 |
| B | yes | yes | 0.67 | 55% | 1.07 s | 20 |
| B | yes | no | 0.85 | 63% | infinite | 1,708 |
| C | no | yes | 0.85 | 71% | infinite | 456 |
| C | yes | yes | 0.85 | 80% | infinite | 258 |
| C | yes | no | 1 | 75% | infinite | 4,010 |

In all but the first two (the first gave no summary), a process of the load was over 95% busy for some 5 s, so the load calls those runs not valid.

The waiting call is the only change that was measured alone, once on each cluster. Resting and the early read were only run together, and
never against a run that differed in nothing else. Resting was kept, as it is three lines and the profile points to it. The early read was not.

## What two nodes can hold

Nearly what three can. With no cut, the survivors did 230 to 290 thousand reports' work a second, against 260 to 270 before the kill, with queues
of at most about 0.25 s. But the node then returns to a cluster with no slack, and queues reach 6 s. A cut at the return comes too late, since
a job's work arrives 13 s after it is admitted. So the rule of two thirds stays: it protects accepted jobs, at the cost of throughput.

It costs more than a third. A reducer stays 90% busy at half the work, as small messages fill its time, so its measured speed falls with the
work, and the cut compounds: the rate halved in 35 s, and was still under 0.8 of capacity 20 s after the surge.

## Results

The same clusters, with a surge of 120 s and a node killed for 40 s of it. One run each. The capacity of 260 was found on other machines.
The first six ran just before 3ccab64, which lets routine repairs go on in a surge. The last two ran on 5c81162, which has it.

| Cluster | Surge | Killed | Finished, of capacity | p99 | Unanswered | Normal after |
|---|---|---|---|---|---|---|
| C | 2x | no | 91% | 0.52 s | 1 | 3.7 s |
| B† | 5x | no | 89.8% | 0.79 s | 62 | 2.6 s |
| A | 2x | yes | 60% | 0.92 s | 7 | not in 20 s |
| B | 2x | yes | 57% | 0.98 s | 35 | not in 20 s |
| A | 5x | yes | 55% | 0.99 s | 24 | not in 20 s |
| C† | 5x | yes | 59% | 1.19 s | 132 | not in 20 s |
| B†, 5c81162 | 5x | no | 87% | 0.72 s | 43 | 10.2 s |
| A, 5c81162 | 5x | yes | 53% | infinite | 771 | not in 20 s |

† A process of the load was too busy, so the run is not valid.

None collapsed, none met every target, and the only gate that failed was that every job is final. On 5c81162 the run with a kill was much worse
than the same on A before, and B recovered later. The routine repairs may be the cause, but one run each cannot show it. Twice capacity was not
run on that commit.

## Wrong guesses

- That the collapse came from catching up.
- That submits go unanswered because the SDK sleeps for a 503's hint. It goes to the next node at once. The load counts a submit as unanswered
  if any try takes 0.9 s or fails, and it is then refused, so these are slow refusals.

## What is left

- No surge with a node killed meets the targets.
- Copying open jobs to a returning node is not paced. Pacing it, and then dropping the cut, is the next thing to try.
- A refusal passes through five queues, and a few take over 0.9 s even with no fault.
- At the kill, a submit that was sent to the dead replica gets 503 even if the next refuses it, since the first may have acted. That was 2 to
  27 submits for each traced reducer, and the SDK repeats them at once.
