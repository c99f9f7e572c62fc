# A long metric name was quoted in every refusal

**Script:** `stress-long-metric-name`. **Found by** an independent test of overload, run by a model.

**How it showed.** One packed request of 368 kB, with a name of 200,000 characters, grew two replicas by 570 MB each.

**Cause.** Packed reports had no limit on a name, and a replica's answer has a detail for each refused row.

**Fix.** Packed reports have JSON's limit. The same mistake was in a detail that lists a job's own 16 names, up to 20 kB once quoted, so a detail now
quotes at most 160 characters of names.

**Tests:** the last two in `tests/protocol/test_wellformed.py`.
