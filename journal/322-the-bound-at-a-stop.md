# The clip bound of a job that stops

**Choice: `clip_bound` also covers the other looks at which the job might have ended.**

One report can tip a look over its goal or back, and the estimate then becomes another look's.

In 1,000 jobs the goal was set exactly at the second look's width, and then one report was moved to the end of the range. Every job
changed its look.

| Bound | Median | Jobs that moved past it |
|---|---|---|
| The look's own | 0.0095 | 239 |
| Published | 0.070 | 0; the largest move was 0.38 of it |

For an earlier look the bound is exact: its distance from this estimate, and its own bound. For a later look no useful bound is
exact, since its shards have not run. Were they all at one end of the range, the bound would be most of the range. So it adds two
half-widths, which is four standard errors or more. **That part is a matter of chance, unlike the bound of a whole job**, and the manual says so.

## Looking again

A team that carries a job on only when it dislikes the answer gets more chances to be wrong. A stricter z for the second job cannot
bring the total back to 5%, since the first has spent that already. So the service counts `earlier_results`, and every display
gives the sum of their chances. It counts a `from_job` of a final job that changes the goal or the shards. Leaving out a broken
worker is not counted. The true rate for such chains was not simulated.
