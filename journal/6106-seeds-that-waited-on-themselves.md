# Seeds that waited on themselves

[5985](5985-a-reading-of-the-last-changes.md) lists two seeds of the seeded net that failed by its own fault. Of 220 seeds of `tasks` that were run for [6101](6101-what-a-new-leader-did-not-read.md), six failed: two for bugs of that change, and four for the net's.

| Fault | Now |
|---|---|
| A team repeats a submit that a full cluster refuses, and a hopeless job is cancelled only once all teams are done | It is cancelled once the teams have been busy for half of the time that jobs have to finish |
| A third of the seeds have slices of 100 bytes, so a read of a large table outlasts the client's 4 s on every try | Once the faults are over, each further try has 4 s more |
| After a redo of a shard, the checker took the inherited lost draws that had gone to be the earliest ones | It first takes out those that had barely begun, as `after_redos` does |

The planted bug `gives_a_new_leaders_workers_no_lease` showed only if a review fell between a claim and the first worker's return. It now has a history in which the only worker is late.
