# A team's jobs are its own

**Problem.** In 0.9.0 a team's default token read any job with its `params` and reports, found it in listings, and copied it with `from_job`.
Reading the code for other ways found four more:

- A goal's baseline copies the other job's scores into the new spec.
- A submit to a taken id answered "it differs in params" before it checked the owner, so a team could test guesses at another's spec.
- Refusals of a report or a cancel named the owner.
- The list of workers had other teams' workers and tasks, the ids of closed jobs, and a verdict's metric.

## Where a later share is kept

The usual baseline is a closed job, whose bytes may never change. These options were reasoned, and only the last was built.

| Option | Against it |
|---|---|
| A register after the result, on the job's replicas | One replica could no longer serve a closed job alone, and archives, repair, moves and backups would each get a mutable part |
| A signed link that the owner hands over | It cannot be withdrawn, and the job would be in no listing |
| **A record in the ledger** | Another team's read needs the ledger |

A team's own reads and reports ask the ledger nothing, so the main job still goes on without it. A share in the spec can be withdrawn, so it too needs
the ledger: falling back on the spec would let a withdrawn team in during any outage. The reducers' cached scans were not used. They can be 0.9 s old, and a
script that shares and then reads through another node would get 403.

## Listings

Filtering a page at the reducer that serves it gives short or empty pages, and its cursor tells when others' jobs were accepted. So replicas filter.
The archive's index gets a term for each reader, and an older index is rebuilt at its first search. The ledger's changes for that team go with the search.
That list is read whole, so a team with tens of thousands of jobs shared after their submit would list slowly. Shares in the spec add nothing to it.

## Other choices

- **403, not 404.** Ids are one space, so a submit already shows that one is taken. And 404 promises that no such job was accepted.
- **Jobs with no owner stay open.** Any team's workers may run them, and so see their `params`. A cluster with no named tokens works as before.
- **The unnamed `read` token does not read all.** It may have been handed to every team.
- **The guard wraps every GET under a job's path,** and its test takes the paths from the OpenAPI document, so a new route cannot forget it.

One older reproduction, of a node that misses a move of the ledger, tried a new token by reading another team's job. That now gets 403 from every node, so it is obsolete as written.
It passes when that token has `read_all`, and `tests/reducer/test_following.py` keeps its promise.

## Cost

`benchmarks/access.py`, three rounds, with three nodes and the client on three cores of a busy machine. Times are in ms.

| | An admin, with no check | The owner | A team that it is shared with |
|---|---|---|---|
| Read a closed job | 0.65, 0.44, 0.40 | 0.41, 0.35, 0.27 | 6.5, 6.3, 4.6 |
| List jobs | 2.5, 3.4, 3.3 | 14.6, 11.8, 9.7 | 12.3, 14.4, 10.6 |

The owner's check is lost in the noise. The rest is the ledger: one read through its log, and two scans for a listing. Callers who ask at once share those.
A listing with the team's own name as `owner` skips them.
