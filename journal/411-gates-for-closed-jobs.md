# Gates for closed jobs

## The problem

A few late rows in an ordinary frame cost each replica about 60 µs each at capacity ([330](330-a-flat-profile.md)). They are too few for
numpy, so each had a verdict in Python, with cold caches. A job's first also read its result back from the archive.

## Options

| Option | Outcome |
|---|---|
| A shorter loop in Python | Not built. It would be a second copy of the rules, and leave each frame's cutting and keeping |
| Keep closed jobs in the open jobs' sorted gates | Not built. Every row on time would search 20 times as many keys |
| **A gate for each closed job, found in a dict, and tried on the rows that no open job took** | Chosen, for 75 lines of C |

[270](270-exceptions-by-the-array.md) turned this down, since C would choose between late, counted and void. It does not: the gate is the one
that the job had while open, checked by the same function, with its missing shards after it. Every other row goes to the rules, and a job
with a redo has no gate. A test holds random frames with gates against the same frames without.

The gate is made at the close, if shards are missing, while the result is still in the processor's cache.

## What it gained

`tenfold --rate 70 --jobs 700 --map-s 1 --duration 50 --reducers 1`, on 3 cores that the load also used, with the data in memory. The figures
are shares of one reducer's samples that held the GIL, from one run each, with 1,400 late rows a second.

| Step | Before | After |
|---|---|---|
| Judging, cutting out and keeping | 4.4% | 0.7% |
| Outlines of closed jobs | 1.3% | 0.5% |
| Storing in the archive | 1.6% | 2.1%, with no change to it that counts here |

So about half is gone, and a row costs about 13 µs here, where it cost 29. With a map phase of 10 s, the read of the archive is saved too. We did not measure that.
The whole service's CPU was 12.2 and 12.1 s a million: on cores that are full, the saving went into shorter rounds, or was lost in the noise.

In bulk, by `benchmarks/exceptions.py 999000` on 4 cores, two runs each in turn. The figures are CPU µs a report in all three reducers.

| Reports | One job, 0.5.0 | Now | 200 jobs, 0.5.0 | Now |
|---|---|---|---|---|
| On time | 1.2, 1.15 | 1.1, 1.1 | 0.84, 0.92 | 0.81, 0.91 |
| Late | 3.3, 4.3 | 3.3, 3.2 | 5.1, 4.4 | 3.1, 2.7 |
| Out of range | 2.4, 2.2 | 2.5, 2.2 | 3.7, 3.7 | 3.5, 3.5 |

**The target of 3 times is met for one job, and missed for 200:** 3.0 to 3.8 times for late reports, and 3.8 to 4.3 for those out of range.
With 300,000 reports, a case is 0.3 s of CPU, and one late case gave 2.8 and 4.7 times in two runs. Use the larger count.

## What stops it

- **A refusal has an answer of its own,** which a saved report has not. Its sentence is encoded by two replicas, decoded twice, and encoded for the
  client: about 0.9 µs with its objects, as much as a whole report on time. Answers in runs would save about half of that, for a new message.
- **An invalid report needs a verdict for each job, in each frame,** on each replica: about 1 µs a report at 50 reports a job. Trying the closed
  gates first has added 0.17 µs to these.
- **A trickle's row is a record of its own in the archive,** at 5 µs. Three fifths of that is four look-ups in the indexes. In C they might save 1% of
  a reducer. Gathering for longer would not help, since a job gets one late row in 10 s.
