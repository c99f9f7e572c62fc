# Plain words, and one place for each thing

## The problem

A newcomer to 0.4.0 would pick the wrong folder for some changes, and could not read many comments. [The design review](211-design-review.md)
also left a list of faults of structure. Behaviour, public names, and stored and sent formats had to stay as they were.

## What made a comment hard

A model read about 2,500 comments and docstrings, outside `pooling`, `scheduler`, `dispatch` and `stopping`, and rewrote about a quarter.
It read those of the core beside their code, and those of `node`, `client`, `cli`, `formats` and `simulate` beside their signatures.
Three habits made nearly all of the riddles.

| Habit | Before | After |
|---|---|---|
| The docstring gave the reason, and not what the function does | "A traceback names its cause last." | "Shorten the text from its start, since a traceback names its cause last." |
| A fragment went on from the function's name | "Of its shards." | "Its shards, in slices of about `SLICE_BYTES`." |
| A figure of speech stood for a term of the field | "One replica's word", "a rotten record" | vote, corrupt |

Fragments that only give a unit or an order ("By role.") were left.

## Names

| Was | Is |
|---|---|
| Messages `Doubt`, `Holding`, `Look`, `Standing` | `Reconcile`, `Fingerprints`, `ReadJob`, `JobState` |
| `wish` | `submitted`. The register is a map on disk, so its stored key is still `wish` |
| `chosen`, `is_quick_to_choose`, `rivals` | `snapshot`, `has_quick_snapshot`, `duplicates` |
| "Doubt" for a long gap, for damage, and for an unanswered call | `long_gap_s`, `damage`, `may_have_acted`. A doubt is now only a result's |
| `dry`, `rot`, `seat`, the checker's `Story` | idle or inferred end, corrupt, member, `JobHistory` and scenario |
| `RETRY_S` and `PATIENCE_S` in a dozen files | Each is named for what it waits for |
| A second `Redo`, `Reports`, `Report`, `Verdict`, `State`, `Caller` | `RedoDecision`, `FileReports`, `MemberReport`, `Readiness`, `MigrationState`, `ApiClient` |

`leaver`, `mates` and `hasty` stay, since they are stored, routed or shown. `migration/log.py` keeps the class names that are its tags on disk.

## Structure

| Finding | Options | Choice |
|---|---|---|
| Explanations and "what a job waits for" were in `protocol` | Move only the sentences, and add each metric's coverage to `Progress` so that the server can word it; or move the whole reader | The reader moved to `server`, with no new field. Listing stays in `reducer`, since it counts quorums |
| Callbacks were set after construction | Return events; or pass listeners to constructors | Constructors, for five of them. One was a second path to the same listener, and is gone |
| `process.py` had two jobs | | `reducer/status.py` has the health. Heartbeats stay with the ticks |
| Import cycles | | There were none left, and CI now checks each package |

The search for repeated lines found 34 pairs of five lines or more. One was logic, a folder's sync in the spool. The rest were
signatures, options and constants. A search for unused names found only rules and callbacks that are registered, and the public API.
The two retry loops, the two searches and `Round`'s phase had been mended already.

## Not mended

- **The reducer's periodic loops.** One loop would let a hung disk in `move` stop `replan` and recovery.
- **Four late callbacks,** and the lists `on_map` and `on_decided`. Each joins two parts that need each other, or is set by the server.
- **Refusals' details** are still worded in `protocol`. Replicas send them as text, so codes would be a new format.
- **About 45 class names** are used twice, nearly all in packages that never meet.
- **The times of closing, batching and sockets** do not follow from the failure time-out, since they are not about failure.
- Tests' own names and comments were not reviewed, and nobody new has yet read the result.

## Wrong guesses

- **That the dashboard's faults were all mended.** The terminal still hid a second metric's flags, and both it and the dashboard
  advised a job with groups to declare them.
- **That six digits of a huge plain mean would fit a phone's tile.** The screenshot showed them wrapped, so it has four.
