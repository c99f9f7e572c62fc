# Folders that show the ideas, and the usual words

**Problem.** `protocol/` had 58 files side by side, `client/` 40 and `node/` 27. Private words such as parcel and setback had to be learnt, and four
classes were called `Verdict`. The changelog had 14,300 words, and the README over 2,000.

## Folders

One script moved the files and rewrote their imports. The layout had to keep the rule that no two packages import each other, which decided three places:

- `protocol/messages.py` and `register.py` stay at the top, since the job's state needs both, and consensus needs the job's state.
- `replay` is in `sync`, and not in `consensus`, because it applies frames through `ingest`.
- `analysis` lies below `client`, so the error `Incomplete` moved to `model`.

## Words

| Was | Is | Note |
|---|---|---|
| parcel, courier | blob, blob transfer | Three fields of `storage/repair.py` keep their old names on the wire, which 0.9 reads |
| setback | job error | |
| beaten | outranked | "Losing" could not replace it in sentences |
| outline | closed facts | "Summary" already means a row of a listing |
| gaps, donating, judging | anti-entropy, state transfer, validation | |
| ledger, rival, look, doubt | The same | The manual uses them, and all but "rival" are in documented names |

The replacement merged two constants of one file into one name, and neither ruff, mypy nor the quick tests noticed. Comparing each file's identifiers before
and after found no other case. It also missed an import inside a test's string, and a test file's name in another, which only the full tests showed.

## The README and the changelog

The README's long example became `docs/guides/tutorial.md`, and its limits head `docs/limits.md`. That left 770 words. For each release before 0.10, the changelog keeps
the steps to take and the results that may be wrong, which left 4,000 words. The lists of fixed bugs are in the history and in this journal.

## Tests that depended on other tests, or on luck

- Two tests failed by the order of the run. A shared cluster's record doubted workers whose names other tests had used, so those names are now each job's own.
  And the estimator's tests turn warnings into errors, which caught another test's unclosed socket when it was collected.
- A test of the record killed its nodes as soon as every faulty worker was doubted, when the saved record could still lack some jobs. A later score then ended one
  doubt, as designed. With no cluster, that same worker was freed in 6 of 150 orders of the jobs, and none was once the record had all 30. The test still demands every doubt
  from its first 30 jobs. It then repeats them, up to once each, until the saved record has 30.
- Three planted bugs showed in few seeded schedules, and one in none of the first 300 after the protocol changed. Their searches now draw more of
  what each needs: redos, or a lost disk just after a vote. Each was then found twice in its first 27 seeds.
