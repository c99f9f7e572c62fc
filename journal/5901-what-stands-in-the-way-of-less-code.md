# What stands in the way of 105,000 lines

`src/` had 125,067 lines of Python. The guess was that the rewrite had left thousands of dead lines behind. It was wrong: this search removed about 65.

## The search

| Method | Found |
|---|---|
| `vulture`, at 60% | 138 names. Nearly all are hooks, registered rules, the SDK's methods, fields of answers, or fields of stored data |
| Every member's uses, by mypy's types, so that equal names hide nothing | No unused method. Two need only tests: `DrawTable.bare` and `Closed.counted`. One message is never built, and old logs have it |
| Attributes that are only written, and parameters that nobody passes | Three attributes and two parameters |
| Line coverage of `tests/protocol`, `tests/reducer` and `tests/storage` alone | 97.6%, 95.7% and 97.1% of those packages. The functions that they miss have callers |
| Every check of a format, and every mention of an earlier release | The fallbacks below |
| Runs of six equal or like lines | 43 pairs, of which 36 share only their shape |

Removed: the SDK's paths for nodes before 0.10, a backup's for listings with no digests, a second filter of listed jobs, and four fields or defaults that served only old peers.

These look like fallbacks, and stay:

- The ledger's guards, and heartbeats' defaults. A new node runs beside old ones while it waits for them to stop.
- The commands' refusals of an old cluster. Without one, a new command could give such a cluster a token whose teams it would ignore.
- The server's paths for earlier SDKs, which the manual says keep working.

No pair was merged. The equal ones are commands' options, the blocking SDK's signatures, a type stub, imports, and a list of fields that a simulation's gate keeps apart from `verify`, which skips more.
`agents` and `stragglers` were presets of `lab` already.

## What is left is features

| Package | Lines | To be much smaller, it would give up |
|---|---|---|
| `protocol` | 18,000 | Rollouts as cells, beside the table of draws. Late reports, `from_job`, backups and stored results still use them |
| `simulate` | 10,800 | The checker and its faults, or the lab |
| `scheduler`, `dispatch`, `record` | 14,000, against an aim of 10,000 | Rules that each fix a measured bias or delay, or placement, limits and budgets |
| `node` | 9,200 | Continuous backups, or a ledger that mends itself |
| `client` | 8,900 | One of its kinds of spool, whose readers would have to stay |
| `reducer`, `pooling`, `server` | 8,700, 8,600, 8,100 | Nothing found. Results must keep their bits |
| `formats` | 7,000 | Harnesses' files |
| `storage`, `model`, `worker`, `cli` | 5,700, 5,300, 5,200, 4,900 | Nothing found |
| `analysis`, `inspect`, `ledger`, `migration`, `wire`, `stopping` | 3,800, 2,200, 1,400, 1,000, 1,000, 800 | Nothing found |

The best next cut is to convert cells to draws where stored data is read, so that nothing else knows them. That would save perhaps 1,500 lines, an estimate from the modules' sizes.
It changes what digests are taken over, so it needs a format of its own. The other 18,000 can come only from dropping features, or from shipping `simulate` apart.

## Switches that are off by default

None is dead. `replicate`, `parity`, `seeded`, `preempts` and `CLIPPOOL_STOP_ON_ERROR` now say in the code what they gain, why they are off, and when to turn them on.
The other variables give an address, a token, a folder, a level of logging or a number of processes, or pass a value to a child process.
