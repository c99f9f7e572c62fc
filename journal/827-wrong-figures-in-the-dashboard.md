# Wrong and old figures in the dashboard

**Found by** an independent test of the dashboard in Chromium, run by a model. Each has a test in `tests/monitoring/test_dashboard_figures.py`.

| How it showed | Cause | Fix |
|---|---|---|
| An old estimate and "suspects: None." for minutes, after a pause or a 429 | A failed peek became no peek, and the rest after one was 50 times its length | A failed look keeps the last, says so with its age, and is tried again at the next refresh. No rest passes 20 s |
| The overview named cancelled jobs, and missed a new liar | One slow pass over all running jobs both listed and peeked | The list of running jobs has its own loop. The oldest look goes first, and its age is shown |
| An axis read "1.2e+6" for a negative value | The margin was fixed | It fits the longest label, and a label at the right edge moves in |
| 0.42 read "0", and a narrow interval "1 to 1" | The places came from the whole interval, and stopped at nine | They come from its nearer end, and go on as the command line's do |
| Conflicts were not listed with named metrics | That flag is the job's, and not a metric's | It is added to each metric's |
| A running job's coverage jumped, and the list said 100% | Other metrics' coverage came only from a peek of the same instant | `progress.metric_coverage` has it. The list reads each running job, and says "up to" until it has |
| Asking about "3" explained the shard with that id, and not that name | A number was always an id | Both are shown |
| All nodes "healthy" on the way back from a silent node | Each page kept its own view of the cluster | There is one |
| Void shards were only "missing", and a full held job "needs 98%" | Progress did not say | `progress.void` and the generation are shown, and the tile says that it has enough |
| A label with "=" in its name matched nothing | `NAME=VALUE` is split at the first | The filter also takes a JSON object, which the SDK and the dashboard send for such names |
| The ids "." and ".." could not be opened | Clients take them out of a URL | A submit refuses them |
| A metric named `constructor` plotted reports that lack it | An inherited property | Own properties only |
| "Show more" took 10 s with 20,000 failures | The table grew without bound | It holds 1,000 rows at a time |

The dashboard over https has tests in `test_dashboard_faults.py`. None covers it behind a proxy.
