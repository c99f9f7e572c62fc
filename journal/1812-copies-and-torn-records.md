# Copies, summaries and torn records

**Problem.** A run that was uploaded twice counted twice, a folder's config stopped the command, and so did half a line.

## Copies

| Rule | What was wrong with it |
|---|---|
| Files with equal bytes (reasoned, not built) | It misses `results.csv` beside `results.json`, and a merged file beside its parts. It drops the second of two trials' files that both say `{"task_id": "a", "score": 1}` |
| Equal rows in the same order | It misses merged files, which most Terminal-Bench folders have |
| All rows are among another file's | It dropped a part with no ids, whose rows are only 0 and 1, and a further run beside a file of four. A `time_limit` passed for a timestamp, which gave 0.50 for 0.67 |
| **The same, and the rows show it** | Chosen. They hold a time of four digits or more, or they are all of the other file's rows for their tasks, or its first rows |

Under 20 rows with no time or run id, chance is too likely, and the files are refused. Rows with rollout ids skip the search, since a repeated
rollout counts once anyway.

## Torn records

A JSON error at the end of the text is a cut, and any other is damage. An array keeps its whole records, also inside an object. An Inspect archive
with no index is read member by member. Parquet keeps its schema at its end, so a cut file gives nothing.

Dropping every last CSV row that lacks its line end would be safe against cuts, but many whole files lack it. So the row must show the cut: it is
short, has an open quote, or ends in half a value. The rest is in the limits.
