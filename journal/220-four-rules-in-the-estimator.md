# Four rules in the estimator

## The problem

Version 2 judged each report within its group, with an appeal to the whole job. A worker that ran a group alone was
its own judge: one that sent 1e9 gave 5,000,000.8 ± 0.004. Absurd claims were cut only if also far. Two honest
runaway tasks were "beyond doubt". Every metric convicted workers. Each review found such a case, because safety
rested on the same thresholds that chose the estimate.

## The choice

Judge job-wide, and let groups and shard ids only give weight back. Keep a short proof step apart from everything
else. The interval takes the hull of readings, so a wrong guess costs width. `tests/pooling/rules.py` holds each
rule on 150 random jobs, and six planted breaches each make their rule's check fail.

| Step | Version 2 | Version 3 | Why |
|---|---|---|---|
| Distance | A pull and a stray, by group | One distance, from the job's median | One set of votes serves the fence and the levels |
| Leaning | Clipped sums over a deviation within workers | Rank sums | No scale to estimate, and one change moves a rank by 2/k |
| Groups | Judged within, then an appeal | Excuse a worker if the group's other workers lie the same way | A sole source cannot vouch for itself |
| Precision | A second fence, and tests carried as spans | A claim is also capped at 16/d², and P is charged for the scatter between tasks | Where tasks differ, the weights raised the error 1.7 times. Now 1.0 |

## What failed on the way

Each was found by running every cell of the calibration against 0.4.0's, on the same jobs.

- **Excusing by ranks.** A liar at +50 deviations has the same rank as one at +2, so any group with a high mean
  excused it. Offsets clipped at the fence do not.
- **A vote for any worker with one near report.** With a tenth of the workers at +4 deviations, liars got votes,
  and coverage fell from 97% to 67%. A vote now needs a report within the typical distance. That alone gave 72%. The
  rest came from doubting every worker that lies half as far out as the convicted: 98%.
- **Doubting only the worst sole source.** Five liars that each ran whole groups covered 0%. Sole sources that stand
  out from the others are now all doubted.
- **The margin for workers that differ, taken over all of them.** One hard suite on one of 16 workers made the
  interval 15 times chance, against 6.2. Workers that stand out now get a reading of their own first.
- **Scatter measured about the median.** With noise that differs 100 times, the median's own error switched the
  precision weights off, and the error at 200 shards went from 0.12 to 0.22. It is measured about P.
- **Switching precision weights off at any excess scatter.** Where tasks differ a little, that gave up a real gain:
  an error of 1.0 times the plain mean's, for 0.65. Adding the excess to P's variance keeps it, at 0.64.
- **A spread "in proportion" up to 100 deviations from 0 or 1** let 0.99 with a precision of 1e9 count. It is 15.

## What it costs

- A group that one worker ran widens an honest interval, 7 to 14 times at 2,000 shards with 8 or 16 workers. The
  worst such group is taken to lie anywhere in the range. Taking it to be like the rest is narrower, but misses when
  the suite that was zeroed was the best one.
- A far group of one shard is cut and doubted, where version 2 counted it.
- Two workers that disagree in a group far from the rest are both counted, and the interval holds both.
- Precision weights use distances from the job's median, so they switch off where groups' means differ.
- A report of 1,000 among scores of 0.5 now widens the interval. A token cap can be that far from the usual.

## A wrong guess

I expected half the lines. The estimator and its intake went from 2,610 to about 2,270. Dropping the appeal and the
spans saved much, and the proof step, the doubts about sole sources and the per-metric verdicts put most of it back.
A dense sketch of 300 lines had no precision weights, by-group figures, flags or checks of its input, and covered
under 50% on set-ups that version 2 held.
