# A newcomer's reading, and whether the old features shrank

The reader was a model that wrote none of the code. It began with only the README and `docs/`.

## Which file to change

| Change | First answer | Right? |
|---|---|---|
| Stop a hung rollout sooner, with no time-out declared | `scheduler/jobs/hangs.py` | Yes |
| Read another harness's logs | A new file in `formats/readers/`, and `_HARNESSES` in its `__init__.py` | Yes |
| Replace Holm's correction in rankings | `analysis/rank.py`, a guess | Partly. The call is there, but the method is in `analysis/significance.py` |

`docs/design.md` gives the first two answers outright, so only the third tested the layout. That page now gives it too.

## An unseeded evaluation

Three nodes and three workers ran three jobs of 200 shards of 10 rollouts, with no faults. Failures took five times as long as passes. It worked at the first try.
True rates of 0.35, 0.45 and 0.60 gave 0.359, 0.452 and 0.594. Each interval held its truth, and `rank` gave each job its one right rank.

One word has two meanings: `--slots` counts processes, but elsewhere a slot is room for one rollout. The worker's reference now says so.

## The size of `src/`, apart from new features

It was to be smaller than in 0.9.0. **That is missed.** [Counts by file](2931-dead-code-and-the-size-of-src.md) could not tell, so lines were sampled.

`git diff -M40% ac6baf46 774a8609 -- src` adds 49,722 lines and deletes 12,808. One `random.Random(3095)` sampled 60 added lines and then 30 deleted ones, from lists
in the diff's order, blank lines included. They are numbered by path and line, and model-labelled from their context.

| Added lines | Count | Numbers |
|---|---|---|
| A new feature, or its simulation or checks | 33 | The rest |
| An old feature, rewritten, moved or tuned | 15 | 3, 7, 8, 15, 16, 24, 26, 39, 41-44, 46, 47, 60 |
| An old feature, fixed or sped up by a new mechanism, such as the split scheduler or the default spool | 12 | 4, 6, 9-11, 22, 31, 35, 36, 40, 45, 59 |

All 30 deleted lines were of old features, so all deletions are credited to those. The intervals are Clopper-Pearson's, and leave out errors of labelling.

| Reading | Net lines of old features | 95% interval | Smaller? |
|---|---|---|---|
| Fixes and speed work belong to the old feature | +9,600, or 15% of 0.9.0 | +3,200 to +16,200 | No |
| Every new mechanism is a new feature | -400 | -5,500 to +6,000 | Cannot be told |

The first reading is the fair one, since those mechanisms serve what a user could already do. Its interval would include 0 if five of its 27 lines were relabelled as new.
