# One ranking for the page and the command

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** One rerun with a later `date` label doubled the columns, and models that were not best led as "real". A rerun, or another
team's job with the same labels, hid the job that `clippool rank` called best. An incomplete rival left a blank cell and a "real" lead.
A direction that was ticked for one benchmark made a narrower search fail.

**Cause.** `ranks.js` chose and split jobs itself. Entries 3403, 3404, 3421 and 3755 each mended one of its rules, and kept the rest.

**Options.**

| Option | Why not |
|---|---|
| Mend `subdivisions` again | A day and a seed vary alike, so no rule can split by one and not by the other. |
| Move the page's rules to the node | The command would then give the same false winners. |
| Give the page the command's rules as they were | The command put all benchmarks in one table, and called the easiest one's job best. It also did so beside an incomplete rival. |
| Keep only a cell's newest job, in both | The command has no rows, so it has no cells. A rerun can also be the broken run. |

**Chosen.** `model/choosing.py` finds, chooses and splits, and `analysis/ranking.py` judges each lead. `POST /v1/rank` takes a search, so the page
sends no ids. Jobs are split only by labels that someone named, or by `benchmark`. Where the old page guessed, the ranking now names no leader.
Jobs that are given by name are split as before, since someone has said that they belong together.

The command also listed three statuses apart. It missed a job that closed between two of those lists, and a chain of `from_job` through a cancelled job. It now reads one list.

**Cost.** Seeds, and benchmarks under another label than `benchmark`, need a choice on the page where it used to guess. An incomplete job leaves its
column unproven until it is carried on, relabelled or deleted, even after a plain rerun.

**Tests.** `tests/monitoring/test_dashboard_sweeps.py` failed in all five cases before. Its first test requires equal JSON from the node and the command.
The failure of a narrower search showed only where the search lost the ticked column.
