# One meaning for "slot", and a little less code

**The word.** [A newcomer](3095-a-newcomers-reading.md) found two meanings of "slot". A search found seven.

| Meaning | Now |
|---|---|
| A worker's room for one rollout | Kept, and defined in `docs/concepts.md` |
| A worker's process, in `--slots` | `--processes`. The old spelling was documented, so it still works |
| What counts once among a file's rows | A unit |
| The room for one copy of a parity block | A copy |
| A counter that several job ids share | A bucket |
| A replica's place in a partition | Kept, since it is the name of a stored field |
| One listed rollout of a report, in `pooling/draws.py` | Kept for now. The manual does not use it |

**The code.** `src/` lost 123 lines, which is about 0.1%. So it is still larger than in 0.9.0, apart from new features too.

| Change | Lines |
|---|---|
| The blocking client's methods are derived from the async ones. They gain those methods' text in `help`, and typed options for `rank` | -69 |
| The load no longer speaks the stream of release 0.3, which can still be measured with `--transport json`. The SDK no longer resends a `close` for nodes before 0.9 | -43 |
| A spec no longer works out which of its fields the nodes before 0.5 lacked | -13 |
| `--processes` | +2 |

**Looked at and left.**

- Of 108 pairs of places with five like lines, 91 are alike only in shape. The rest are mostly imports, signatures and Typer's options.
- Functions were also matched by the names and constants that they use. The closest pairs that are not nested in each other have two to nine lines.
- The log can still write its second format. It needs that to end an old segment, so dropping the rest would save little, in code that holds saved reports.
- `stragglers`, `agents` and `lab` overlap, but each prints documented figures that the others do not.
