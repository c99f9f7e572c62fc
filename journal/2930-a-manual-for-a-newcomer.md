# A manual for a newcomer

## The problem

The manual had 60,100 words in 41 pages side by side. A page mixed a task's steps with every option, exception and method, so the guide to Inspect
opened with what its fingerprints cover, and never said that logs can be pooled until its last section. No page took a reader from a rollout function
to a ranking. The changelog had 4,800 words, most of them a list of features and fixes.

## What was chosen

- **Three folders:** `guides/` takes one task from start to end, `reference/` is for look-up, and `internals/` has the methods. `docs/README.md` is the index.
- **A guide keeps only what its task needs.** The rest moved to eight new pages of reference and internals. `guides/workers.md` now runs two unseeded
  jobs on a worker and ranks them, and `tests/test_docs.py` runs it.
- **The changelog keeps what a user must do.** Five lists of results that may be wrong became one table, since `verify` and `from_job` settle most of them.
  Steps that an error message already gives, such as a refused file's option, were dropped.

| Words | Before | After |
|---|---|---|
| `workers.md` | 1,485 | 618 |
| `own-scheduler.md` | 904 | 630 |
| `rollouts.md` | 1,470 | 600 |
| `inspect.md` | 1,710 | 651 |
| `compare.md` | 2,038 | 971 |
| `ranking.md` | 728 | 462 |
| `deploy.md` | 1,617 | 605 |
| `stopping.md` | 1,533 | 559 |
| `design.md` | 3,476 | 1,526 |
| `concepts.md`, `tutorial.md` | 1,137 | 1,603 |
| The changelog, before the lines of 0.11.0 | 4,783 | 1,686 |

## What failed

**The manual as a whole did not get shorter.** The rewrite added about 2,400 words: definitions, sample output, the index, and subjects for sentences that had none.
A pass for facts that stood twice, and for tuning constants that a module already names, took back about 600. What is left to cut are true limits and methods,
most of them in `scheduling.md`, `limits.md`, `estimator.md` and `http.md`. Those pages got definitions and some plainer sentences, and are still dense.
They are long because the product has that many rules, so only a simpler product would shorten them.

No independent reader has tried the new pages.

## `make quick`

It took 163 s on two cores of a fully loaded machine. One test with no `slow` mark took 69 s of that. Marking the 24 tests over 1 s gave about 120 s, and marking
33 more over 0.7 s gave 96 s. `make test` still runs them all.
