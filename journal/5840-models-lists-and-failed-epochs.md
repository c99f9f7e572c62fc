# Models, lists and failed epochs

Five open bugs of the connectors and of shard functions. Four are fixed.

| Bug | Cause | Change |
|---|---|---|
| An Inspect worker kept each model that had no affinity | Affinities had replaced the dropping of unused models, but only for jobs that have one. 0.15 kept them all too, though the README said otherwise | Such a model goes when another is loaded, once it has been unused for 5 s. That now holds for `ShardFunction` too |
| A generator that kept its seeds in a variable lost one rollout for a whole shard | Any mention of `rollout_seeds` outside `len` passed for a read | The check follows the variable |
| A list that died alone had one `crashed` row, and all `crashed` in the result | The blame went to one row, and the result gives a whole call the causes of its first rollout | The blame goes to each row of that call |
| Epochs that failed under a reducer left no trace if the others lifted the score | Only a failed draw could carry a trace | A score may come with a cause and a trace |

**The models.** The old code, put back, freed nothing. Inspect 0.3.299 makes a second instance of an unknown model to look up its sizes, and memoizes that too. Both now go.
Three jobs that take turns in one slot would reload at each shard, so a model that has come back stays for 60 s. Keeping it for twice its last absence would have kept all of a sweep's checkpoints on the second pass.

**The list.** The first change followed the scheduler's runs and their marks, which a new leader lacks for a worker that it has never heard. It now takes the rows that have an age, of one worker and shard.

**The epochs.**

| Option | Why not |
|---|---|
| Send a failure with its own scores | A failure that is kept back gets the declared score if its worker is lost, which would replace a pass |
| Count the score as declared | The warning would call earned passes "declared, not earned" |
| Tell the two apart by the job's declared score | A `from_job` may declare another |
| **A score with the cause `error` or `timeout`, whose row has `IS_SHORT`** | Chosen. No layout changes. A short summary's cause in a frame was `error`, and is now `unaccounted` |

A job that runs in blocks still lists no errors inside a block.

## What cannot be told apart

**A generator that reads its seeds only after it has run them.** These two send the same records until they die:

```python
def loads_first(shard):
    model = load()
    yield from (play(model, seed) for seed in shard.rollout_seeds)


def plays_first(shard):
    scores = play_all(20)
    yield from (score for _, score in zip(shard.rollout_seeds, scores))
```

Taking both for lists would list a whole shard as lost for each worker that dies while it loads. Taking a call of `len` for the start of a list would misread a progress bar's.

**Fewer epochs in uneven clusters, which stays open.** A shard was planned at 6 of at most 9, and its job is carried on with at most 6. If the epochs went from three to two, its size is now 4. If its team only capped the shards at 6, it is still 6.
The two specs are the same, so the submit cannot choose, and keeps the larger size: coverage errs low. The new run does name the size 4 later, but a table's cells only say whether a rollout is planned, and not by which job.
A fix needs a mark on inherited rows, read alike by the bitmaps, the progress and both folds. It was not built.
