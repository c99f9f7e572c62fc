# Each metric has its own scores and coverage

**Problem.** A report had to have a score for the job's first metric, and its one `unscored` count was of that metric. So a
second metric lost its scores wherever the first had none (a reward of 0.4 read 1.0), and a second metric with half of its scores
read 100% covered, and final.

| Option | Cost |
|---|---|
| An `unscored` count for each metric in the row | A new row layout in the stream, the log and the archive, during a rolling upgrade. Rejected |
| `unscored` counts rollouts with no score at all | Old SDKs and stored rows mean the first metric, so their lost rollouts would count twice. Rejected |
| A report ran `n[first] + unscored` rollouts | Exact, unless a sender's dict leads with another key than the job does. Then a short first metric looks whole |
| **It ran the larger of that and its largest `n`** | No new bytes, and old rows keep their meaning. Chosen |

The choice errs one way only: if a dict leads with another key and that metric is short, the lost rollouts may be counted twice, which
lowers coverage. `model/coverage.py` has the rule once, for the closing rule, progress and results.

**The upgrade.** A 0.4.0 node pools a row whose first `n` is 0 as a score of 0, and such a row can reach it in a seal even if it
refused the frame. So the job decides, not the node: a job accepted while an older node remains is stored in format 2 and
keeps needing its first metric. I first assumed that a stored spec's format already said this. It was the accepting release's,
so it is now the lower of that and the cluster's.

A consequence: a job that declares a metric and never reports it is now `incomplete`.
