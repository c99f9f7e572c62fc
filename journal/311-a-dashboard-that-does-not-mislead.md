# A dashboard that does not mislead

Using 0.4.0's dashboard on bad days found pages that looked well when the job was not. Each was mended, and read in screenshots at
1,280 and 360 pixels.

| Fault | Choice | Not chosen |
|---|---|---|
| The overview had no suspects from running jobs | The page peeks at them one at a time, within the 2% of its time that a job's page already had | Suspects in `progress`: every read of a running job would pool it |
| With no quorum, banned workers vanished | The node answers with the verdicts that it last read, as `partial`. The page also keeps those that it saw, under a warning | The warning alone: the list matters most in an outage |
| "Coverage 100%" on an incomplete job | The figure is the one that `min_coverage` tests. A listing's rows carry it, and their metric's name | Reading each job: a history has 500 |
| 87% coverage was solid red | A cell is filled to its missing share, and to 8% at least | A shade: one shard in a cell of 200 cannot be seen |
| A metric named "5" led | JavaScript orders such keys first, so the names come from a second parse with every key prefixed | A new field: closed jobs' bodies never change |
| 154 lies flattened the funnel | Unflagged reports set the scale | Trimming more than 5%: any share has a liar that passes it |

Rows of jobs that closed on an older release have no metric's name, so the history draws them apart, with no line.

## Wrong guesses

- **That "Look up 100 more" needed mending.** It was written for jobs that listed at most 100 failures. They list them all, so it
  could never find one. It is deleted.
- **That the first screenshots would show nothing that the tests had not.** A plain mean of 133448873.7393 broke over two lines on
  a phone, and a shard's id wrapped away from its name, so that it read as the previous name's.
