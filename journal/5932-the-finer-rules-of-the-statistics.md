# The finer rules of the statistics

The manual gives each method's idea and formulas, and each module of `pooling/` opens with its own. These are the exceptions and thresholds of estimator 14, as the manual listed them until [5930](5930-halving-the-reference.md).

## The estimator's steps

Weights fall off by fade(*v*, *a*, *e*), which is 1 for *v* up to *a*, 0 from *e·a*, and linear between. A report with no worker's name counts as a worker of its own.

1. **Survey.** A report's size *s* is its rollouts, capped at `rollouts_per_shard` or at a power of two above what
   three workers show. Its distance is *d* = √*s* |*x* − median|. The typical distance *t* is the upper quartile
   of *d*, or the median claimed error if more. Both come from a few of each worker's reports, so that none
   outvotes the rest. A hash of the shard ids picks them.
2. **Proof.** A precision per rollout is absurd at 100,000 times the median, unless three workers with ordinary
   claims share it, or the score is as near 0, 1 or an end of the range (with none, 100). Where most reports are one rollout with no claim, 1/*t*² stands
   for that median. Nor is it absurd if it is borne out: it is no round number and other workers' sharp scores lie within its error or most of its
   group's claims are sharp and differ, or whole-number scores could give it. An *n* is absurd at 1,000 times an undeclared cap. With no range, a value is absurd at 100,000
   times the most of |median|, *t* and 1. The interval still allows for those that could be a quiet suite or rare vast
   tasks, and for a precision that looks measured: it is not a round number, and neither it nor its worker's fault recurs.
3. **Fence.** The fence *H* is the distance past which a report starts to lose weight. Honest extremes turn up at workers that also have
   an ordinary report, so each such worker's farthest report is a *vote* for how far honest scores reach. With under five such workers, or in a metric that tests none, every report votes. The fence is
   *H* = max(7*t*, 2.5 × the third vote), and a report keeps fade(*d*, *H*, 2). Where most shards tie, *H* takes in
   the range. If the votes past 30*t* or 300*t* gather, in that far more of their workers have two such reports than chance gives,
   *H* is that level at most.
4. **Trust.** A worker is faded out if all its reports lie past a level that the votes set, which is higher for
   fewer reports. For these levels a busy worker votes from its few reports of step 1. Where three quarters of the shards tie, it takes
   a job of 32 to cut a worker for two reports, unless several such workers outnumber the votes as far out. One that only these two rules spare is a doubt.
   From √*k*/3 of a job's *k* reports (7 to 14) it also faces a rank-sum test,
   at 4.2 deviations or 4 times the median worker's.
5. **Suites.** A doubted worker is excused if its group's other workers lie the same way, or if it ran the group
   alone. Unless the deal was random, it is also excused if such shards fill a block or stride of ids that three workers
   share. It then meets a wider fence. Where groups differ in their needs, that fence allows for any group of three shards,
   and no reading leaves out most of the workers that ran the groups of one set of needs.
6. **Mean.** *N* is each group's mean by *s* × keep × trust, combined by planned shares. A group's share is its planned
   shards times their mean *s*, by keep × trust. So each reading has its own shares, and missing shards can raise their group's.
7. **Precision.** *P* also weighs by min(*p*/*s*, `precision_cap`, 16/*d*²). The cap is three times what 4% of
   reports claim, and with five workers or more, what three of them do. Claims of absurd size do not raise it.
   The estimate moves from *N* toward *P* if claims differ by more than chance and *P* is the tighter even
   after the scatter between tasks, and comes back on signs of skew or of a noisy suite. It never moves in a job with only `max_rollouts_per_shard`. The interval stays *N*'s. `weighting="precision"`
   always answers with capped inverse-variance weights and the fixed-effect error.
8. **Shared shards.** A broken worker's rollouts are left out of the shards that it shared.
9. **Age.** Each group's mean is corrected for its preempted draws.

`stderr` is the larger of the sandwich error within groups and what the reports claim. The margin uses Student's
*t*, and grows where one shard dominates or where shards tie. It also grows where a group's shards differ in size, since
other tasks would give it another share. A group of one shard is one task, however many rollouts it has. Such groups are read as one group if there are three
or more, and else are taken to scatter as the other groups do.

A group's interval also holds the reading without a worker that stands apart in that group, on less evidence than a doubt of the job takes.
And it allows for a bias *b* as large as the effect of any worker that sent three of its reports: a margin *m* becomes √(*m*² + (1.96*b*)²), or *m* + *b* if that is less.

**Bounded scores** are pass rates, or have a declared range that is under ten times as wide as they are. Each end of their interval allows for one unseen task at that end of the range.
This is Gaffke's bound: the tasks seen and the unseen one get random weights that add up to 1, and the end is the 97.5% quantile of their mean, computed from three moments.
On single passes it is Clopper and Pearson's exact interval, to within 4% of its width from eight tasks up. In a job with groups, the unseen task is in the group where it matters most.
The bound takes the place of Student's margin and of the next paragraph's rooms. It is not used for `interval_these_tasks`, an early look or `weighting="precision"`.
A job of one shard has its claimed error. If that is the error of a count of passes, both of its intervals are this bound over its rollouts.

For **other scores**, ties leave room for two odd rollouts, or for two odd tasks if a task's rollouts go together, or if nothing shows that they do not.
The job's other tasks show how far they do, unless each has one rollout.
On skewed scores the long side grows with the mean's skewness, up to 2.25 times. There a group of under 60 shards also takes the
shape that all groups show, and passes its room to the job if it has most of the job's error. A report with no score for a metric is missing there, with as many rollouts as it says ran.

**Missing scores** move each end as far as they would if all lay at that end of `missing_range`. Which scores go missing is chance too, so the end also gets the sampling error that the job would then have, if that is larger.
A share *g* of *k* shards that is missing whole, at the distance *D* from the mean, adds the variance *g*(1 − *g*)*D*²/*k*. `doubts` gives the move alone.

## Shared shards

A shard whose rollouts came from several workers is still one report. It is charged to the worker that its first rollout was dealt to, and its `ran_by` says who ran each.
If one worker ran each shard, nothing in this section applies.

- **Workers are compared within tasks,** since the rollouts that a scheduler moves are those of slow tasks. Scores are ranked inside each shard, and each worker's ranks are added up
  (van Elteren's test). A worker is a suspect past about 4 to 5 deviations, the more the larger the fleet, and past 4 times the median worker's, less what chance gives that in a small fleet.
- **Selection is allowed for.** A shard's tail is moved because its head was slow, partly by luck, so in shards that were split into runs a worker must also differ the same way across the job.
  A worker that loses many draws finishes only the shorter ones, so what lengths explain counts neither against it nor against those that ran its stand-ins. That holds up to an effect of a quarter
  of the ranks, or if the rollouts have lengths, twice the share of draws that its shards lost. A larger effect that lengths and losses could explain is only a doubt.
  Where every lost draw names its worker, a worker's quick draws are explained only by its own losses.
- **A suspect is cut** if it also differs from unsuspected workers, and the job has three shared shards and three named workers. Its rollouts are left out in every metric, its shards are
  flagged `downweighted`, and it is named. Each shard keeps its weight, with the mean of its other rollouts. In a job with lost draws, each but the farthest must also stand out without that one. Any other suspect is a doubt, as is every one with `weighting="precision"`.
  A shard that only cut workers ran is left out, whoever it is charged to. If it is timed whole and stands in for a draw that was cut short, it stays, and is censored at that draw's age.
  As in step 4, the interval also believes a cut worker unless `assignment="random"`.
- **A cut worker's slow draws go with its quick ones.** The draws that it lost no longer count in the correction for age, and those that others lost still do, even if it ran their stand-ins.
  `clippool worker`'s scheduler says who lost each draw. Any other draw is taken for a cut worker's if that was dealt its shard and ran all of its finished first draws.
  If its fault left its lengths alone, its early ends also show how many draws it began, and so how many more it lost. The interval allows for both in any case.
- **A sound worker is not blamed for its helpers.** Step 4 excuses a worker whose reports are far mostly because of others' rollouts. One that step 4 does cut also loses its rollouts
  in others' shards, unless it helped in over four times as many as it was dealt.
- **The interval holds the mean without any rollout of a worker that is named for its scores,** whoever its shards are charged to.
- **An absurd score is taken out by itself,** before step 1. With no range, that is one over 100,000 times the usual size, rounded up to a power of 16. A lesser lie costs at most its shard, at the fence.
- **So is a score in a wrong unit,** where workers ran under two rollouts each and so cannot be tested. A dozen shards or more must have a score about a thousand or a million times the median of their others.
  Those ratios must lie evenly around that figure, with a gap to the rest, and the scores must be over 1 and not tie, nor their draws have taken far longer. Scores so large must be under a tenth of the job's, and seldom usual in their tasks. The interval also holds the mean with them.

## The correction for age

An unknown draw widens the interval by its share of the job times the range. That can double if its report does not list its scores,
since the stand-in may then be any of them. `doubts` and `widened` give that room. The scores would also scatter more with every unknown draw at one extreme,
so each end gets the sampling error of its own extreme, if that is the larger. `python -m benchmarks.unknown_draws` measures the coverage where every crash hides the worst score, and with `--no-stand-ins`, where those scores stay missing.

A draw that was preempted, or whose worker died, at the age *c* is filled in by the first of these that applies. The first two use only its own task, so it does not matter which tasks a wave hits.

1. **Its stand-in,** if that ran for *c* or longer. It is then a fair replacement.
2. **Its task's longer rollouts,** which share its weight equally. These are Kaplan-Meier weights: a rollout's weight grows by the factor *W* = Π (*R* + 1)/*R*,
   over the censored rollouts before it, where *R* rollouts ran longer than each.
3. **Other tasks of its group,** if it was its own task's longest. Its *heirs* are the rollouts that were their task's only survivor at the age *c*, and those in its block of 64 shard ids come first.
   It gets the mean of its task's other scores, plus the heirs' mean difference from theirs. A report that was cut is no heir.
   Heirs inherit in proportion to the weight that they hold by then, so one that has been alone for longer takes more.

A report that gives one length is one draw, as is a single rollout. It skips the second step, and gets its heirs' mean score.
Only slow tasks tend to get long stand-ins, which would leave a small bias in such reports. So they also skip the first step, unless their long stand-ins differ from their heirs by over 0.15 standard deviations
and two standard errors. That shows that preemption picked its tasks, and from twice that difference the stand-ins count fully, and come first as heirs.
They also count where no first draws are left to be heirs.
With no `value_range`, the difference must be 0.25 deviations.

A *large* job has 1,024 reports or more of up to four rollouts, where a report of *n* more counts as (4/*n*)² of one. There, a rollout that was preempted as its task's only survivor skips the first step too.
That is exact if preemption is even, and such rollouts then match their heirs in their tasks' other scores and lengths, and in their numbers within their shards.
As any of those differs by 2.5 to 5 standard errors, or as no first draws are left to be heirs, the estimate moves to a correction for uneven waves:

- Long stand-ins count, and come first as heirs, since the wave picked their tasks too.
- Among a task's four longest rollouts, only later ones are heirs. If rollouts run in turn, the earlier ones' lengths set the age at which a wave hits the next.
- A task's other scores are followed only as far as its heirs' scores follow theirs.

Weight with no heir is *left over*, as is that of a draw older than any that finished. It is unknown. The estimate gives it the mean of the 32 longest draws, and if the score
grows with length, follows their trend for as long as a draw of that age should last, up to twice the span of the scores past those seen. If its group has no finished draw to go by, it gets its task's other scores, or its stand-in's. A `cut_short` draw that is older than any that finished, or twice as old as any of its group, has most likely hung, and keeps its stand-in's score. Weight that passes to a draw that later crashed or timed out is unknown too, and so is what one heir takes beyond 15 times its own.
A preempted draw is also unknown if its age is 0, if its report lacks lengths or has scores that do not add up to its mean, or if under three reports are timed in that way.

The third step takes a preempted rollout to be like its heirs, which a wave can make untrue. Their tasks' other scores or lengths then differ too. If they clearly do, by *d* standard deviations,
the interval allows for 0.6*d* deviations of a score on all the weight that crosses tasks, and `doubts` gives that room as `redrawn`. The correction for uneven waves allows for 0.05 deviations instead, or 0.1 unless every score is a pass or a failure.
Its heirs are of slower tasks than the censored rollouts, which no estimator can undo.

`stderr` and every reading use each report's score plus its influence on the correction, which is the derivative by its weight.

## Draws that may have met their own ends

A draw that is `cut_short` may not have run on had it been left alone. Its stand-in is then the fair guess, and a correction would lean to slow outcomes.
One draw does not show which is so, but a job's draws together do, each against its own group. The estimate moves from the corrected mean to that with the stand-ins by the share that they show.

| The draws | Would have run on | Met their own ends |
|---|---|---|
| Of workers that died alone | Machines that go at a steady rate take draws in proportion to the time that draws spend at each age. They may go only for a while, so that is judged between the least age at which a first draw died and the greatest age of any death | Draws that kill as they end die at the ages at which draws end. Each death has at most one such draw |
| That ran when a resumed job was closed | Some stand-ins outlast them, as many as the job's share of such old draws predicts | They were hung, so fewer stand-ins reach even half their age, and hardly any draw was still ending just before it |

The first test cannot tell the two apart if a draw is as likely to end at one age as at any other. It compares ages only to the second, since a large fleet's frames date a death no better. So it is weak for draws of a second or two.
A draw that outlasted every finished one keeps its stand-in. The exception is one that was next to end at a close: six draws had just ended, and the later job ran too quickly for any stand-in to come near them.
Where most of the time goes to draws of half a second or less, and hardly any draw dies past a second, each death is taken to have had a killer. The interval holds both in any case.

## Waves of deaths

A death without notice is excused as part of a *wave* only on evidence that the worker's draws did not cause it. Draws kill their workers independently, so the evidence is coincidence.

| Deaths | Are a wave if |
|---|---|
| Three or more at one moment, as far as their last messages can tell. Idle workers count too | They far outnumber the deaths near them, or nearly all of those are in such bursts too. So waves may come as often as they like |
| The same, all in one declared `--zone` | Chance would have spread them over more zones, whatever dies elsewhere |
| Two within 0.1 s | That has happened three times in 30 s, and hardly any worker has died alone |
| Three or more within 3 s | The same as in the first row, and few workers have died alone in 30 s, or the fleet's draws are known to end well |

All draws of a wave are `preempted`, and are corrected for their age. But draws that began together may kill at about the same age, and one draw can take down its host.
So in three kinds of wave, one draw of each job on each machine is `suspect`. The interval allows it any score as follows.

| `suspect` | The wave | Its draw is unknown |
|---|---|---|
| `early` | Came at one moment, before the fleet's draws were known to end well | If the job's draws go on killing: a worker dies alone for every four suspects, or for every sixteen, a stand-in dies at its lost draw's age |
| `ragged` | Took a few seconds, before then | Likewise, or if the job has so few stand-ins that under three would have killed at that rate |
| `host` | Took the workers of one or two hosts that have no `--zone`, in a fleet with other hosts | Always. That is one draw for each host |

A fleet's draws are known to end well once it has ended a shard for each busy worker and twenty for each lone death, or has run for five minutes.
A steady run of single deaths is no wave. It widens the interval, and is corrected for.
Draws that kill three workers between the same two heartbeats, where no later draw kills, send the same messages as a wave, and pass for one.

## Evidence on workers

Rollouts are dealt at random, so every worker should score like the others. The scheduler ranks each draw among its shard's other draws, on the first metric and on any marked `judge`.
Shards of up to three rollouts are ranked across their group, and so is the mean of one that a shard function ran whole, however few scores it gave. Workers with different code are not compared.

Each worker has one account of evidence, which adds up over jobs, restarts and changes of leader. The evidence is what fair bets on its ranks have won: that it scores higher, lower,
more scattered or less. Draws with no score are read in the way that is kindest to the worker, so one that is slower, is often preempted, outlives a lost zone or fails the hard tasks gains no evidence by that.

| Evidence, as odds | What follows |
|---|---|
| 400 times the fleet's size | The worker is a `suspect`. That takes less for a worker with under 50 draws, above all among eight or fewer, and for a generator of large shards. |
| 65 million, or more past 100 workers | It is **convicted**. Its scores in open jobs are void, and others run those rollouts. Results name it in `convicted_workers`. |

### Jobs that wait

A result cannot be changed, so a job whose rollouts have all ended waits while a verdict is likely. It says so in `progress.waiting_for`.
Its scores are saved, and it waits for at most half of `deadline_s`. A goal's looks do not wait.

- **For a suspect** that could move it by a sixth of a standard error. The suspect is *checked*: it replays some rollouts with new seeds, and two other workers replay the same ones, until that convicts or clears it. It is cleared too once it has scored exactly as they did on each of 32 or more rollouts whose scores vary.
  While the job's owner has other work queued, the suspect's own draws bring that evidence first. Otherwise the check begins once the job has dealt its last rollout, or under a `max_running`, once that has ended.
  Replays count in `rollouts_run` and keep to the job's limits. Those of sound workers are kept to 0.5% of a task's draws in the long run. A job with the `redundancy` `none` is not replayed.
- **While its owner has other work queued,** if the fleet is new or more of it looks wrong than chance explains. A fleet is new until it has run 50 draws for each worker, or half as many as the job has. A shard function's shard counts as one.

A broken worker often answers instantly, and could win most of a job. So a worker that is over 8 times faster than the median one is held to its slots' share. In a goal's look, 3 times is enough.
That median is of the workers that meet the same needs and hold the same affinity. An instant worker that holds one alone is compared with those of any affinity.
It goes on, and is listed, in these cases:

- It is the quicker of two, and is not *instant*: under 0.1 s a draw, or down to 0.02 s in shards of several.
- The others are idle, or have scored nothing for a quarter of `deadline_s`. Beside just one other, 30 s is enough if its own scores vary.
- It is instant, and was `hasty` before or a fifth of the fleet is far slower.

## The record of workers

Each owner of jobs has its own record, which affects only its jobs. In a job with no owner, a team's reports go to that team's record,
and all others to a common one. So one team's reports cannot cast doubt on another team's workers, even of the same name.

## The method

1. In each final job, the first metric's scores are ranked, and the ranks are standardized within each group. Jobs with `own_scores` or `from_job` are left out.
   In a shard that several workers ran, each one's rollouts are also ranked within that task, and four such rollouts count as one report.
   A stand-in for a preempted draw is first swapped for a draw that outlasted the lost one, so that spot machines do not lean to the quick outcome.
2. Each worker has three fading means of those, over about its last 6, 30 and 150 jobs. It is tested from its third job on.
3. Each mean is measured from the main body of the fleet. Its error includes the noise of the fleet's centre, and the spread within that body, so workers that always get the same tasks are seldom doubted for them.
4. A strict test says whether any worker stands apart. If so, a lenient one names them, and up to a fifth of those may be sound.

Each record is kept by one reducer, and holds up to 16,384 workers. It is saved to the ledger every few seconds, or about once a minute
for one record of 5,000 workers on 36 reducers, so a restart or a lost node costs only the latest jobs. It is not in backups. No job waits for it:
a closed job reaches it within a few seconds, and under heavy load only a sample of jobs does.

## Looks

A look needs `min_coverage` of its shards, and at least 90%. Its interval allows for these:

- **Missing shards** count at their worst, and as large as the baseline or `rollouts_per_shard` allows.
- **Unknown draws** count at their worst, in the look and in the baseline, so many crashes keep a job from stopping. Preempted draws are
  corrected from the look's own longer ones.
- **Rare tasks that have not come up yet** count as four shards of the largest size, in the groups where a shard weighs most. So a job stops late if its
  shards are mostly far under `max_rollouts_per_shard`, or if `equal_groups` gives a small group a large share. A group with one shard in the look takes
  its spread from the other groups.
- **Lying workers** may be 1% of the fleet, or its busiest ones, besides those that other jobs have cast doubt on. The baseline is also read without any worker that is banned or convicted when the job is submitted.
- **Shifted workers.** A verdict must hold even if a tenth of the workers are off by as much as the look cannot yet rule out. So a small difference takes
  more shards on a large fleet: a drop of 0.02 took about 1,100 on 600 workers, and 600 on 20. If both jobs name a new worker for each shard, running on
  would show nothing, so there is no such allowance. If only this job does, it may run whole: leave the names out.

A fault that no earlier job has shown can still make a verdict false.

`compare` with the baseline gives the stop's own difference and interval. If an earlier release ran the job, or more of the baseline's workers are doubted
now, today's interval may reach past that one. `compare` then gives today's difference, with an interval that holds both.

## Which goals are refused

A goal needs a limit on one shard's weight: `rollouts_per_shard`, `max_rollouts_per_shard` or `weighting="shards"`. With none, a `half_width` is refused.
A verdict still holds, since the baseline limits each pair's weight, but the job's own `interval` is then its whole `value_range`.

A goal is also refused with `weighting="precision"` or with parity. So is a baseline that stopped early, that has other shards, other questions or another lm-eval filter, or that has
`equal_groups` while this job has no groups. As in `compare`, either job's `equal_groups` or `weighting="shards"` applies to the verdict.

## Waiting for a look

A look's last two shards, or 2%, are not waited for once they have taken three times as long as all the others. The job then runs on to the first look
that can be read without them. With a `min_coverage` of 1 there is no such look, so it runs whole.

`wanted` waits 3 s at least. `stopping/waiting.py` and `server/look_times.py` have the rest of the timing.

## Counting what ran

For a job with a task, `rollouts_run` counts every run: copies, retries, trials, replays and redone shards. It leaves out those that raised `RetryLater`.
It is one too high for each draw that was lost, or trial that was stopped, before it was heard to start.

## Comparisons

Tasks pair by name if both jobs have `shard_names`, or reports that name their samples. A few reports that name none count as missing.
A task's group is part of its name, so task 7 of `math` does not pair with task 7 of `swe`, unless the jobs group their tasks in wholly
different ways. Jobs with no names pair by shard number if they have the same size, and each group that both have has the same shards.

Harnesses often number their tasks within a suite, so two suites with other names share no task, whatever their numbers. Inspect AI's logs also
show what each sample asked. Their samples pair by that if a shuffle has moved the ids, if the task was renamed, or if the same numbers
stand for other questions. A reworded prompt is told from another question by each sample's own words: those that are neither in most samples nor in three in a row.
Three pairs among ten in a row that share none of those show other questions.
Where samples have no words of their own, as with grids of digits, two logs compare the text between the prompts. A job has only hashes, so there a reworded prompt counts as another question.
The connector's jobs keep hashes for this. A list of only the resolved instances pairs with another run of the same benchmark, since all that it leaves out score 0.
Two evaluations that reduce their epochs differently, such as by `max` and by `mean`, are refused.

Pairing needs at least 3 pairs, and half of the smaller job. Named jobs that share less are refused, unless you pass `--unpaired`.
Other jobs that cannot be paired, or whose reports have expired, are compared unpaired. Their sampling variances then add, and so do
their allowances for doubts. Until the reports expire, those include the workers that were doubted or banned after the close.

`compare B A` mirrors `compare A B`. If the jobs' groups differ, the comparison uses those of the job with `equal_groups`, or else of the
job with more groups.

## The paired interval

1. **Weights.** A pair weighs the smaller of its two numbers of rollouts, or 1 with `weighting="shards"`. Claimed precision plays no part,
   so a gain in a noisier suite is not hidden. A group weighs its planned tasks times its pairs' mean weight.
2. **Sampling error.** The margin is Student's *t* on the scatter within groups. It grows in three cases:
   - If most pairs agree exactly, it allows for 1.5 rollouts that differ by the whole range. If all pairs of several rollouts agree, it
     allows for 1.5 such tasks.
   - Skewed differences get the same allowance on their long side as a job's scores. So does a group of skewed
     scores that changed by a factor.
   - A group of under 20 costs allows for one unseen task that changed as the group did. That task is as costly as the costliest that any
     reading believes, up to 50 times the group's mean, if costs differ that much within any group.
3. **Doubtful reports.** The interval holds the difference under each reading of either job, and under
   the farthest of both together. It also allows that a clipped `n` is true and, without `own_scores`, that workers whose pairs disagree
   are broken. A pair that a reading does not believe is taken to differ as the rest of its group does, and a whole such group as the
   other groups do. So if one worker ran each suite, the suites must agree for a verdict.
4. **Workers that differ.** A job's doubt `workers_differ` adds nothing if its tasks explain it: that is, if the pairs show under half of it,
   or the other job's scores show 85%. If the pairs clearly differ by worker, each job gets an allowance for its own part, and the two add up.
5. **Missing scores.** A shard with no pair, or a rollout with no score, may have scored anything in its job's `missing_range`, or with no declared range, in the other job's. The shard may
   weigh as many rollouts as either job says ran, or the fewer if both say. If neither does, it weighs `rollouts_per_shard`, or else as much
   as its group's largest. A missing shard with no name is taken for the worst of the tasks that only the other job counted.
   Each end gets the sampling error of the differences at its own extreme, if that is larger. `scatter` gives what that adds below and above,
   and it grows with a stricter level, as in a ranking or a goal's look. Since crashes gather in a few tasks, that error also allows for
   one unseen task whose open scores move it twice as far as they move any pair.
6. **Lost draws.** Each job's scores are corrected for its preempted draws, and its unknown draws may have scored anything
   in its `missing_range`.

The `p` of `regressed` comes from Fisher's exact test if the task's scores are passes in both jobs, and else the larger of Welch's and Student's. If the jobs' numbers of rollouts differ, an exact permutation test takes the place of Student's. Where that lacks the single scores, or has too many deals to count, `p` is no less than Fisher's would be for passes that show as clear a loss. Unscored rollouts and lost draws are given the scores that speak most against a loss.

1. Each pair of jobs is compared, overall and in each group. Whatever its interval has beyond Student's margin is the allowance for doubts,
   such as missing shards. The difference is moved toward 0 by that allowance, and the rest faces a paired *t* test.
   No p-value of *k* pairs is under 2 / 2^*k*, so a group of five tasks or fewer shows no win, however many rollouts each has. Two models that are equally good, and solve different tasks, can win all *k* that often.
2. Holm's correction covers all of the tests together. The overall tests share half of the 5%, and the groups' tests share the other half.
   With `within`, each value of the label gets an equal part.
3. A job's best rank is 1 plus the number of jobs that beat it. Its worst is the number of jobs, less those that it beats.

A job with no groups, such as the log of one suite, is also ranked in each of the other jobs' groups that it ran three tasks of.

With up to 15 jobs, every pair is compared in full. With more, a quick pass over all pairs picks those that are worth comparing in full.
Every win comes from a full comparison, or from a chain of them on the same tasks: if A beats B and B beats C, then A beats C. So
`compare A C` alone is now and then less sure than the ranking.

`clippool figures` decides once how far each report is believed. Each figure then comes from means of some value for each task, taken as `compare` takes those of differences.
So it counts the same reports, holds the same readings, and has room for the same missing shards. The task is the unit of error, never the rollout.

- **pass@k and pass^k** are the unbiased estimates from each task's count of passes, as in Inspect AI. They come from a log's epochs whatever its reducer, so a job that holds only reduced scores has none.
- **A ratio** has Fieller's interval: each *r* for which the mean of the top less *r* times the bottom may be 0.
- **A quantile** has Woodruff's: each value for which the share of rollouts up to it may be the one asked for. That share allows for an unseen task, so a median needs 6 tasks to have both ends, and a p90 needs 36.
- **Differences** of ratios and quantiles join the two jobs' intervals by Zou and Donner's method, with the correlation of their tasks' errors. Doubts add in full,
  and so does the step from a quantile to the next score.
- **A mean of bounded scores,** such as pass^k, allows for one unseen task at each end of its range.
- **Lost draws** are corrected for in means and their ratios. In the other figures, each rerun of a lost draw may have had any score, even after a preemption.
  So may each rollout that a suspect worker ran in a shared shard. Those intervals are wide on a fleet that is often preempted.
- **A job that stopped early** gives figures of the shards up to its stop. They do not allow for its looks, and only their range bounds one report's effect.
- **The bound** takes the share of the weight that one report can move: its own, and that of each report whose standing it can change.
  A mean moves by at most that share of its range, and a quantile by that share of the rollouts. It is looser than the job's own `clip_bound`.
