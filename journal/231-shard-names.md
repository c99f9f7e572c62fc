# A job keeps its shards' names in its spec

**Problem.** Reports carried a 64-bit key of their task's name, but `compare` used it only for jobs of one size: ten tasks against
the same ten and thirty more read "lower, -0.75". Nothing could say which task a shard was.

| Option | For | Against |
|---|---|---|
| Names travel with reports | Works for a job that was submitted without them | Text on the hottest path, and in the log, seal and archive. A shard with no report has no name |
| A replicated note, as failures are | The same | A new kind of fact for seals to agree on |
| **`shard_names` in the spec** | Decided once with the job. Missing shards have names. No cost to a job with none | Every read of the job carries them, so they are limited to 2 MiB |

Only the last was built. Past the limit, or with no names in the spec, the reports' keys still pair tasks, and `changed` gives shard numbers.
Names also let `report` take any part of a job without `--first-shard`.

**What is compared.** A task that only one job planned is outside the difference. Counting it as missing would make ten equal pairs
beside thirty other tasks an interval as wide as the range. A task that both planned and one lacks is still missing. Without names
the two cannot be told apart, so unpaired tasks are taken as missing whenever the other job lacks that many shards.

Named jobs that share under half of the smaller one are refused: a difference between other tasks is not one between models.
A single metric now keeps its name in `--print-spec`, since that is how `pass` came to be compared with `cost`.
